# A listing during a long write in place cached mixed rows

**Found by** a reviewer (a language model), by reading.

**Symptom.** Reproduced by stalling one `write` with userfaultfd: the next job reused the segments of half old and half new rows.

**Cause.** Linux sets a file's times at the start of a write, so the file already had its final version.

**Fix.** A write holds the inode's lock until its end, and the listing waits for that lock before it reads the times. Only ext4 was tested.
A read lease would show any open writer, but needs the file's owner and delivers signals.

**Test.** `test_a_listing_waits_for_a_write_in_place`, which needs root.
