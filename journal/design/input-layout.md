# One layout per input, and strict quotes

**Problem.** Release 0.2.0 misread ordinary files with exit code 0. It took columns with unknown names by position,
inferred a layout for each file alone (so the parts from `split` swapped users and items), and used Arrow's CSV
parser, for which two stray quotes in a TSV file are one field that holds the rows between them.

A rule that depends on a sample may choose between a result and an error, but never between two results: the
sample changes with the order of the rows, and the model must not. That decided most of the choices below.

| Question | Rejected | Chosen |
|---|---|---|
| Quoting | Inferring it from the first rows: the first stray quote may come millions of rows later. No quoting for tabs: pandas and R quote their TSV. Reading a badly quoted field literally: `"a" b` would keep its quotes while `"a"` lost them | Strict RFC 4180, with an error that names `--quoting` |
| Line breaks in quotes | Refusing all of them: review texts have them | Refusing a row in which two lines have the table's width, unless `--quoting standard` is given |
| Parser | Arrow's `BlockParser` with a second pass that validates quotes: that pass is a whole tokenizer, and `::` would still need the text rewritten | One tokenizer of 150 lines |
| Layout | Opening every file at listing time: several S3 requests per file on one worker | A reference file per input, which each reader compares its own file with |
| Padded ids | Trimming if the first row is padded, as before: it depends on row order | Always trimming unquoted fields |
| `13.0` | Always 13: it merges the titles `2` and `2.0`. Always text: one part with a missing value splits each user in two | 13 if the sampled ids are whole numbers; ingest fails if that column also has text |

**Speed.** The first tokenizer looked up each byte in a table. On quoted 20-byte ids it read 5.9-6.2M rows/s against
Arrow's 7.6-9.6M (three alternating runs of `input_benchmark`, one core of a busy machine). Searching 16 bytes at a
time reversed that. Alternating runs varied by a factor of two, so `bench/compare_readers.py` runs both builds at once
on one CPU. Million rows per CPU second, median and range of five runs of 10M rows, at a load of 27 on 32 CPUs:

| Input | 0.2.0 | Now |
|---|---|---|
| CSV, integer ids | 8.0 (7.8-11.5) | 9.4 (9.3-13.7) |
| CSV, quoted text ids | 7.4 (5.5-8.0) | 9.5 (7.0-10.1) |
| Parquet, integer ids | 82.9 (79.6-84.1) | 81.4 (77.9-83.6) |
| Parquet, text ids | 5.0 (4.3-7.4) | 5.9 (4.8-9.3) |

**Parquet memory.** Arrow copies a dictionary's value into each row of a batch before the reader can check its
length: a file of 1.2 KB with 50,000-byte ids peaked at 3,179 MiB. Reading such columns as Arrow dictionaries was
not tried, since it hashes every value of a plain page. The low-level Parquet reader returns pointers into the page,
and at most 1,025 bytes of each value are copied. The first version kept batches of 32,768 rows, and valid 1,000-byte
ids still peaked at 736 MiB under a limit of 512 MiB (1,059 MiB in 0.2.0). Text columns now use 2,048 rows, and the
two files peak at 57 and 456 MiB before they are refused.

**Corrupt page sizes.** Arrow's buffered stream allocates and clears the size in a page header before it finds that the chunk is shorter:
a small file took 1.8 s and 2,092 MiB to fail. Unbuffered reads hold whole chunks, and Arrow has no page size limit, so the reader's memory pool refuses
an allocation that no chunk in the footer can need. The same file now fails in 0.09 s with 47 MiB.

## Candidates for the separator and the header

`csv_layout.cc` parses the sample with each separator and takes the one that gives the most rows of one width. Without a header, a second one that
fits as well is an error. A header has known names, or text above the values; any other first row that differs from those below is an error.

The plain rule, "fail unless all candidates that parse agree", would be shorter, but refuses ordinary files: `1;10;3,5` also parses with commas, and a
timestamp with spaces. In 0.5.0, each preference was removed in turn, on 40,000 random files with irregular first rows and options, of which 10,383 were readable:

| Without | Readable files that fail | That give other rows |
|---|---|---|
| A choice among separators that fit most rows | 2,030 | 0 |
| The precedence of a row of known names | 663 | 306 |
| The trailing separator | 343 | 0 |
| A digit as the sign of data, if the row fits both | 221 | 0 |
| The lower weight of spaces | 92 | 68 |
| Titles padded with empty fields | 31 | 21 |
| Two text ids as a row of data | 0 | 3 |
