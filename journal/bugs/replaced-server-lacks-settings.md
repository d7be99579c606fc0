# A replaced server lacked the settings made after its backup

**Found by:** the tester of the operator's tools (a model), following the docs

**Symptom:** After the documented replacement, Web Push got 401 and `cancel` had no gateway. The copied backups were not
readable by the services' users. A gateway on the same machine had no backup.

**Cause:** The deployment guide made its only backup before `gateway_urls` and `gateway_token` were set. No roster or
member holds those settings, so no restore can recover them.

**Fix:** The guide backs up after each edit, and includes the gateways' directories. The replacement gives the commands
that copy the files, and `restore` names the settings to check.

**Cost:** None.

**Test:** None: the fault was in the steps. The tester's control, with a later backup, passed.
