# The figures of release 0.5.0

    taskset -c 0-7 dsgd train synthetic:ratings=ROWS,seed=61 --objective OBJECTIVE --output model

Wall seconds with each release's defaults, including the generation of the data: three alternating runs on 8 cores of an idle AMD EPYC. The cluster's
four workers share those cores.

| Job | 0.4.0 | 0.5.0 | Ratio of the medians |
|---|---|---|---|
| 50M ratings | 2.6, 3.1, 2.6 | 3.2, 2.7, 3.1 | 1.16, within the spread |
| 50M plays | 3.4, 3.6, 3.1 | 3.2, 3.2, 3.7 | 0.95 |
| 50M plays, `--validation-fraction 0.02 --refit` | 5.6, 5.1, 5.2 | 7.4, 7.0, 6.8 | 1.35 |
| 250M ratings | 9.7, 10.5, 9.3 | 13.8, 13.4, 14.4 | 1.42 |
| 250M plays | 11.6, 10.7, 10.1 | 17.1, 15.3, 16.1 | 1.51 |
| 50M ratings, `submit --wait` | 8.5, 8.9, 8.2 | 8.8, 7.5, 8.0 | 0.94 |
| 50M plays, `submit --wait` | 9.5, 9.0, 11.4 | 10.2, 9.7, 10.6 | 1.07 |
