# One stale folder passed for the old timeline's end

**Found by** an independent test of restores.

**How it showed.** A voter stopped, Ann withdrew 900, and the other four disks were lost. With that voter's folder, `release` asked nothing, and Ann withdrew the 900 again.

**Cause.** Any folder that went as far as the founders' records counted as the end.

**Fix.** Findings note whose folders were read. The release asks unless they are those of most of the last voters, who cannot all have missed a block.

**Cost.** An operator who gives only the newest folder needs `--accept-unknown`.

**Test.** `withdrawals_that_a_folder_knows_as_paid_are_taken_again_once`.
