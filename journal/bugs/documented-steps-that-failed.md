# Steps of the manual that failed as written

**Found by:** the tester who followed the manual as an organizer, and the operator's tester (both models).

- The installed command writes into the service's directory, and the pages on recruiting and members had no step that fetches or provides such a file. `enroll --file` needs a full path for the same reason.
- The example with real records names files outside the repository, and did not say where they come from.
- The restore ended with an `invite` that fails when everybody has enrolled, and left the backup where the next `backup` refuses to overwrite it.
- The rehearsal did not say that a gateway ignores `--port`, that a second one needs another HTTP port, or that a waiting node reports its sensor as absent.

**Fix:** The pages and the example now say so. The commands did not change, so there is no test. The new steps were not run on an installed machine.
