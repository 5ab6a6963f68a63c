# A Parquet dictionary could lack a column's later words

**Found by** reading the Parquet writer against our reader. The one column that is searched this way has too few words to reach it.

**Cause.** A page of records skips a row group whose dictionary lacks the wanted kind. The writer gives a dictionary up at 1 MiB, and writes later values plainly.

**Fix.** The dictionary counts only if the footer says that every data page uses it.

**Test.** `a_word_is_found_that_came_after_the_writer_gave_its_dictionary_up`.
