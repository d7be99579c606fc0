# A failed replay emptied its rejections file

**Found by:** the sensor tester (a model)

**Symptom:** An unusable `--output` exited 2 after truncating `--rejections`.

**Cause:** Opening a file truncated it.

**Fix:** Both are opened for appending first. A rename was not used, because the output can be a pipe.

**Cost:** None known.

**Test:** `test_unusable_output_leaves_the_rejections_untouched`
