# Build time

**Problem.** A first `make build` of 0.2.0 took 28 CPU minutes. The target was 12.

All figures are from a 32-core virtual machine that other builds shared. The same file took up to 1.8 times as long at a
load average of 30 as on the idle machine, so compare only figures that were taken side by side or at a similar load.

## Where the time went

Ninja's log of a parallel build summed to 23 minutes over 182 files: coordinator 4.9, cli 4.3, net 2.4, io 2.1, model 1.7.
`-ftime-report` on the idle machine, in seconds:

| File | Parsing | Deferred instantiation | Code generation | Total with a precompiled header |
|---|---|---|---|---|
| `ingest/shuffle/totals.cc` | 3.3 | 1.2 | 0.5 | 2.0 |
| `worker/worker.cc` | 3.3 | 1.1 | 0.7 | 3.5 |
| `coordinator/run/job_run.cc` | 3.8 | 1.7 | 5.2 | 6.6 |
| `cli/node_commands.cc` | 2.0 | 1.4 | 6.6 | 10.1 |

CLI11 was 90% of the code in the last object file. fmt and spdlog, the first suspects, were 6% of the code or less.

GCC does not save template instantiations in a precompiled header. An otherwise empty file pays 0.41 s for
`<chrono>` (it instantiates `std::format`), 0.46 s for nlohmann_json and 0.70 s for protobuf's `message.h`; the last includes
`<chrono>`'s share. Under load that fixed cost was 3 s in each of 182 files, so no per-file build could reach the target.

## Options

Three files (`version_catalog.cc`, `buffer_pool.cc`, `replica.cc`), all variants at once, load 24, one run each.
Differences under 10% are noise.

| Variant of the precompiled build | Seconds, summed | Used |
|---|---|---|
| Baseline, with nlohmann_json and `extern template` for it | 23.2 | |
| Without `extern template`, whose one instantiation costs 23 s | 22.9 | yes |
| nlohmann_json not precompiled | 22.4 | yes |
| `<chrono>` without its I/O header | 21.0 | yes |
| `-g0` | 22.3 | no: stack traces and profiles need line numbers |
| No warnings | 21.9 | no |
| A 2 GiB threshold for GCC's garbage collector | 21.2 | no |
| Huge pages for malloc | 21.6 | no |
| `-O1` | 18.8 | for the tests' own code and CLI11 |
| `-Og` | 16.0 | no: it costs run-time speed |

Whole builds of `dsgd`, user and system time. The source grew by 27% in lines from the first row to the last.

| Build | CPU minutes | Load |
|---|---|---|
| 0.2.0 (the sum of Ninja's log) | 23.0 | about 30 |
| Precompiled header, CLI11 compiled once, `<chrono>` without I/O | 16.8 | 48 |
| Also groups of 8 files per directory, with some needless splits | 15.0 | 34 |
| Groups of 16 files per module | 13.4 | 43 |
| Also protobuf's lite runtime | 11.8 | 33 |

**Release 0.3.0 missed the target.** With the features that followed, `bench/build_time.sh` gave 16.7 CPU minutes and 82 s at `c72dab0`, in one
run with 32 jobs and no other load.

## Fewer translation units

0.4.0 had grown to 82 translation units, and each paid again for its headers and for the templates that it shared with others.
`nm` found 10 MB of code in the object files, of which 1.3 MB was nlohmann_json. There are now about 36 units, and 0.5 MB of it.

`bench/build_time.sh` on an idle machine with 32 cores (AMD EPYC), alternating. The first pair ran just after the machine had started.

| | CPU minutes | Elapsed seconds |
|---|---|---|
| `a8459e8` | 17.0, 13.9, 13.3 | 61, 49, 50 |
| The same source with the options below | 10.2, 9.6, 8.8 | 64, 62, 60 |

So 32 cores wait 12 s longer, for the largest unit, and a compiler needs up to 1.5 GB.

Each option alone, in user seconds on a busy Xeon, one run each. Differences under 15% are noise.

| Option | Without | With | Used |
|---|---|---|---|
| `ParseJsonText` instead of `Json::parse`: the cost of one call, in each unit that has one | 6.4 | Once in all | yes |
| `extern template` for `Json::dump`, likewise. It needs nlohmann_json in the precompiled header | 2.8 | 0.2 | yes |
| `-O1` for cli, node, meta and the HTTP server | 83 | 61 | yes |
| The model's seven Highway files as one unit; parsing Highway for five targets takes 4 to 5 s per unit | 82 | 74, at another load | yes |
| Generated protobuf code in its module's group; the smallest of the 16 files takes 1.6 s alone | | Not measured alone | yes |
| Groups of 32, and no splits for repeated aliases, comments or about 30 private names | | Not measured alone | yes |
| A 512 MiB threshold for GCC's garbage collector, on three large units | 133 | 134 | no |
| `-g0`, on three units | 47 | 43 | no |
| `-fvisibility-inlines-hidden`, on two units | 24 | 24 | no |

The coordinator stays at `-O2`, since it limits large clusters. No Highway target was dropped: four files use instructions of `AVX3_DL`.
The grouped files give the same 378 SIMD functions, 19 of them with a size that differs by at most 145 bytes.

At first `-O1` gained only 15%, because GCC rejected the precompiled header: `-O2` also sets two x86 options.

## What went wrong

- Plain grouping failed in nine directories, because files reuse private names such as `kTickInterval`. Renaming them would
  oblige every later change to keep names unique, and an overload from another file can be selected silently. So CMake reads
  each file's private names and groups it apart from every file that mentions one. Comparing only private names with one
  another was not enough: a private function became ambiguous with a public one that another file used.
- A group links as a whole. The Arrow library then contained a protobuf schema that `dsgd` contains too, and the second
  registration aborted the process. Lite messages register nothing.
- GCC's precompiled header differs on every run, so ccache shared nothing between checkouts. It now hashes a description of
  the header's inputs (`pch_external_checksum`).

## Run-time cost

`dsgd train` on 20M synthetic ratings in CSV, rank 32, 3 epochs, 4 threads, alternating, on the busy machine: 5.41, 5.00 and 4.86 s
of user time with groups, and 5.21, 5.06 and 4.79 s without. The digests are equal.
