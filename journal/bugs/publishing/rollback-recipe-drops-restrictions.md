# The rollback recipe published without the job's item restrictions

**Found by** an independent tester (a language model), from the code. `--group-items` and `--exclude-file` belong to a publication, and `model publish` has only those of its own command line.
The recipe for a bad model did not mention them. In a run of it, 5 users got an item that the job had excluded, and none with the option repeated.

**Fix.** The recipe says to repeat them. The command is unchanged: the restrictions of the restored version's job may be older than the current ones.
