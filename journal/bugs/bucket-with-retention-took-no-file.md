# A bucket with a default retention took no file

**Found by** a test of 0.7.0 from outside.

**How it showed.** A bucket with Object Lock refused every upload, of records and of order records.

**Cause.** Such a bucket needs a checksum header, which the library sends only if it is asked to.

**Fix.** Every upload has its SHA-256, which the signature needed anyway.

**Test.** `every_upload_has_a_checksum`.
