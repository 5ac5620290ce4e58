# The time of CI

**Problem.** `.ci/run` took 28 to 33 minutes on 32 cores, with its stages in sequence. The target was 15, with no test dropped or weakened.

## Where the time went

Release 0.5.0, one run of each stage on a virtual machine that other builds shared.

| Stage | Cost | What limited it |
|---|---|---|
| Python tests | 124 test-minutes | Eight at once. Most wait for timeouts, but an idle cluster takes 0.75 cores, 0.57 of them in etcd |
| C++ tests under ASan | The simulation is nine times slower than in a release build | The allocator. Two tests still ran alone for minutes after the other 973 |
| Four builds | 38 CPU minutes for the release with its tests, and about 45 for ASan | |
| clang-tidy | 526 files of 4 to 8 s | Parsing the same headers |

## Options

| Option | Result | Used |
|---|---|---|
| Stages side by side through `make --jobs`, compilers and linters under `nice` | The cores are 100% busy from the second minute on | yes |
| 20 Python tests at once | 9.4 minutes beside the other stages | yes |
| The seeds of the longest simulation tests in six child processes | The longest takes 17 s in a release build, and took 117 s on a busier machine | yes |
| Five frames per allocation in ASan instead of 30 | Two frames took 23 s instead of 32 for one test. Only reports get shorter | yes |
| A quarantine of 16 MB in ASan | No gain, and it would find less | no |
| Clang's precompiled headers for clang-tidy | 5.5, 4.6 and 2.2 s instead of 8.1, 7.3 and 3.9 for three files | yes |
| Instrumented builds in groups of 32 files | The model's Highway group compiled for over six CPU minutes, and all tests waited for it | no |
| Groups of 8, and each Highway file alone | No unit is that long | yes |
| ASan's build at normal priority, since it ended last, after 14.5 minutes | Its tests got hardly any CPU time before the Python tests had ended, and one of those killed its node 1.4 s late and failed | no |
| A session for each pytest process, and the C++ tests after the Python tests | Linux divides the CPUs among sessions, and each node has its own, so all drivers and C++ tests had shared the weight of one node | yes |
| A lower `GOMAXPROCS` for etcd | A wrong guess: the supervisor already sets 4 | no |

More tests at once exposed a race in the tests' choice of ports, which now stay reserved.

## The limit

With an empty ccache, the stages need roughly 480 CPU minutes, so 32 cores cannot take much under 15. A further gain needs less work: an idle etcd that
writes less often, or fewer allocations in the simulation.
