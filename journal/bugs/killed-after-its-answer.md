# A command that is killed after its answer runs again

**Found by** a review of the commands in doubt. It is open, and cannot be closed.

**How it shows.** `kestrel withdraw 7` prints its answer, removes its note, and gets SIGKILL before it exits. A script that goes by the exit code alone runs
it again, and 14 leave. The moment is as long as one sync of a folder. SIGINT and SIGTERM do not end it.

**Why there is no fix.** After a command has exited with 0, an equal one is a wish to do the same again. No system call both changes a file and exits, so there is a
moment after the last change at which a kill leaves exactly what a success leaves. Only the caller knows which it saw.

Options that lost:

- Keeping the note for ten minutes, and refusing an equal command meanwhile. It refuses every honest second order or deposit, and a later retry still runs twice.
- A watcher process that removes the note. It cannot know that the caller got the exit code, and a quick second command would race with it.
- Skipping the sync, to shorten the moment. A note that came back after a power loss would swallow a new deposit.

**What is safe.** The answer is always out first, so a command that printed nothing can be run again. Money under a `--reference` moves once, whenever the kill comes.

**Test.** `tests/known/killed_after_its_answer.py`, whose control has a reference.
