# In a script, putting a plain integer ignored its branch

**Found by.** An independent test of the core.

**How it showed.** In `script::finish`, `when(condition, || out.put(0, 7u32.into()))` gave 7 although the condition was false. Outside `finish` it gave 0.

**Cause.** A plain integer was written into the script's memory at once, and not noted as a step. So it also came before every earlier step on that field.

**Fix.** `put` always notes a step. Only the library's own filling of new bytes still writes at once, and the examples use nothing else.

**Test.** `a_plain_integer_is_put_in_its_turn_and_only_if_its_branch_is_taken`.

**Cost.** One instruction for each such `put`. Deployed programs keep the fault.
