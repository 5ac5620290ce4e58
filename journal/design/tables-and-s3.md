# Table formats and S3 faults

## Which files are live

Release 0.2.0 refused only an input that was the root of a Delta table. A partition, a parent directory, Iceberg's
`data/`, Hudi, a streaming sink and an unfinished Databricks write were trained with their dead rows.

| Option | Result |
|---|---|
| Read every format's log | Not built. Delta needs checkpoints and deletion vectors, Iceberg Avro manifests and delete files, Hudi log merging. A partial reader would be wrong in silence again |
| Refuse at every marker | Not chosen. Every finished Databricks write has markers, and a streaming sink is a usual source of plays |
| **Filter where whole files are live or dead, and refuse the rest** | Chosen. A sink's log and a Databricks marker are short JSON lists of names |

Spark skips `._COPYING_` files. We refuse them, because the rows that are being copied would be missing.

The directories below an input are known from its listing. Each one above it costs four S3 listings, once per job and
worker. Nothing outside the allowed roots is inspected, so a root inside a Delta table still hides its marker.

## A long listing

Arrow requests each page from a task that the previous page's task spawns. With an executor that runs tasks inline, the
stack grew with every page: 0.2.0 ends with SIGSEGV in `test_lists_thousands_of_pages` (5,000 pages). Arrow's thread pool
would avoid that but leave threads in an idle worker. The executor now queues a nested task until its parent returns.

## Throttling

The SDK's default strategy was used with 8 retries and no jitter. Ours has 40, with delays of 50% to 100% of
min(0.1 s x 2^n, 10 s): about 4 minutes (calculated). A failure to connect gets 10, so that a wrong endpoint is reported soon.

More retries alone were not enough. The SDK writes an error reply into the buffer of the read. The 4-byte read
of a file's magic number could not hold it, and the SDK reported a permanent `INTERNAL_FAILURE`, so one SlowDown with a
body failed the job. The earlier test sent empty bodies and missed this. That read is now 4 KB, and the failure is retried for
objects that are smaller still.

## Export without deleting

The write probe is the first part itself, which the export overwrites, so its deletion may be denied. A repeated export
skips the parts that exist rather than rewriting them, so it cannot damage the committed model. `train` still refuses a
prefix that holds a model: its digest is unknown until the end, and a refusal then would lose the training.
