#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "io/arrow_library.h"
#include "net/tls_environment.h"

int main(int argc, char** argv) {
  dsgd::SetTlsEnvironmentDefaults();
  const dsgd::S3ShutdownGuard s3_shutdown_guard;
  CLI::App app("Distributed matrix factorization by stratified SGD", "dsgd");
  app.set_version_flag("--version", DSGD_VERSION);
  app.require_subcommand(1);
  dsgd::AddGenerateCommand(app);
  dsgd::AddTrainCommand(app);
  dsgd::AddJobCommands(app);
  dsgd::AddModelCommands(app);
  dsgd::AddQueryCommands(app);
  dsgd::AddClusterCommands(app);
  dsgd::AddNodeCommands(app);
  return dsgd::RunCommandLine(app, argc, argv);
}
