#include <CLI/CLI.hpp>
#include <cstdio>
#include <cstdlib>

#include "cli/candidate_commands.h"
#include "cli/commands.h"
#include "io/arrow_library.h"
#include "net/tls_environment.h"

int main(int argc, char** argv) {
#ifdef __x86_64__
  // Arrow is compiled for it.
  if (!__builtin_cpu_supports("sse4.2")) {
    std::fputs("error: dsgd needs a processor with SSE4.2, which this one lacks\n", stderr);
    return EXIT_FAILURE;
  }
#endif
  dsgd::SetTlsEnvironmentDefaults();
  const dsgd::S3ShutdownGuard s3_shutdown_guard;
  CLI::App app("Distributed matrix factorization by stratified SGD", "dsgd");
  app.set_version_flag("--version", DSGD_VERSION);
  app.require_subcommand(1);
  dsgd::AddGenerateCommand(app);
  dsgd::AddTrainCommand(app);
  dsgd::AddJobCommands(app);
  dsgd::AddModelCommands(app);
  dsgd::AddCandidateCommands(*app.get_subcommand("model"));
  dsgd::AddQueryCommands(app);
  dsgd::AddRefreshCommand(app);
  dsgd::AddClusterCommands(app);
  dsgd::AddNodeCommands(app);
  return dsgd::RunCommandLine(app, argc, argv);
}
