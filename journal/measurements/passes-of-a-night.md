# The passes around the epochs of a night

Problem: the three epochs of the benchmark night took about 250 core-seconds, and the kernels explained about 10.

`perf` on two nights of `bench/nightly_job.py` (100M plays, 2M items, 8 one-thread workers, three epochs) gave, in
core-seconds of the warm night's passes: 33 for the alignment's product, about 45 for the three rankings, and 4 for the
perturbation. We had expected the changes of basis and the Gramians next, but they took about 5 together.

## Changes

These figures are from one run each of two nights with 120,000 users and 400,000 items, on four shared CPUs of a busy
machine. They are the samples of the named functions, so each change counts by itself. All processes of both nights
together took 120 core-seconds before and 73 after.

| Change | Function | Before | After | Bits |
|---|---|---|---|---|
| Only a segment's owner ranks | `ScanTile` | 26.3 | 7.2 | Equal |
| The alignment multiplies tiles, of the Gramian's sample | `MultiplyItemTables` | 6.3 | 0.1 | Another rotation |
| The perturbation is one vectorized loop | `PerturbItems` | 0.67 | 0.11 | Another rounding |
| The mean item is summed in vectors | `SumMeanItem`, `AddFactors` | 0.51 | 0.30 | Equal |

## Who ranks

Every replica ranked its segment, but only the owner's statistics were summed. The options were:

- **Divide the stripes among the three replicas.** It needs packets between them, and a new division after each failure.
- **The owner ranks alone** (chosen). Each worker owns one segment, so the load is as even. The ranking follows the engine's
  pass and reads only the item rows, so no snapshot holds any of it, and a promoted standby simply ranks.

The replicas still compare their rows after such a pass, but no longer their rankings. So a computing error in an owner's
ranking is not detected. It can change a metric, and with it the gate's decision or the best epoch, but no row.

With an owner killed or paused in the ranking of the validation or the comparison, four jobs had the metrics of a job without
a failure.

## Not done

[The validation's ranking](../design/validation-ranking.md) has since replaced the lists, and the second item product.

- The 8-bit scan is near its roofline, so only pruning can shorten it. The norms prune a warm model well: its scan took
  about 1 core-second on three replicas, and that of a model of three cold epochs 24.
- Validation and comparison rank the trained model twice, because they exclude other pairs.
- The item product is computed after the last epoch and again in the evaluation.
