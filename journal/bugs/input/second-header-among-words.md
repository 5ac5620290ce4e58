# A second header among word ids was trained

**Found by** an independent tester (a language model).

**Symptom.** `user_id,item_id` after `user,item` became a row, and `item,user,2027_tag` swapped all later rows.

**Cause.** Other names in the same order, or any field that started with a digit, made the row data.

**Fix.** A moved name always marks a header. Well-known names in order do too, unless a field starts with a digit and its column's name does not.

**Cost.** The row `Listener,Song` without a number or date needs a file without a header, and `--no-header`.

**Test.** `tests/cluster/test_input_content.py`.
