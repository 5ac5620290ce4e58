# Two failures lost a finished visit of an item epoch

**Open, and not diagnosed.** One of 10,000 new simulator seeds showed it after repairs had been changed to start at once. We have not checked whether the earlier code can do the same, and have not seen it on real processes.

    DSGD_SIMULATION_SEEDS=709345-709345 build/release/simulation_test --gtest_filter='Parts/SeedRange*'

On 12 workers, a preemption is followed by a pause of the leader and a crash. After 56 generations, a cut of the item epoch moves one part back by one finished sub-epoch.
The checker allows no such loss within two failures, since the window of visits may already have used the one sub-epoch of P4. It reported no other violation.

The seed gives that schedule only with GCC's random numbers and an unchanged protocol, so there is no expected-failure test yet.
