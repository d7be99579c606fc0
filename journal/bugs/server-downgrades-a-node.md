# A compromised server could downgrade a node by several releases

**Found by:** a developer (a model), checking the limits of unattended upgrades against the promise that a server can only delay a
release or roll it back by one.

**Symptom:** A node installed any release that was signed in the last year if the server granted a lease for it, unless the node had
seen newer metadata. Separately, a trial that was interrupted before `install.sh` was rolled back after it, to the release that the
host had just replaced.

**Cause:** Only the catalog compared versions, and an installation by hand gives TUF no metadata. `install.sh` reset the links `current`
and `previous`, but not `fallback`.

**Fix:** The agent refuses a release that is not newer than the running one. `install.sh` resets all three links.

**Test:** The tests of a release that is not newer, and of an installation by hand, in `tests/upgrade/test_agent.py`.

## The limits that stay, and break no promise

- **One key holds all four TUF roles.** Separate keys help only if they are kept in separate places. The organizer would keep all on one
  computer, and none is on the server. Whoever steals the key that signs targets runs code as root, and can then replace any root file.
- **A withheld release goes undetected.** The promise allows the server to delay one. A fresh timestamp would need an online key, which
  that server would hold. A node's only other source would be the mesh, and it could do nothing with the knowledge but tell its host.
- **The agent is upgraded only by hand.** An agent that a release replaces can lose its rollback to that release. The installed agents of
  0.2.0 cannot be changed in any case: they run from their own environment, and run a release's code only as the node's user. They keep the
  faults of this file and of [withdrawn-release-stays-or-returns](withdrawn-release-stays-or-returns.md) until the host runs `install.sh`.
