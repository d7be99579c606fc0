# From an application to a running node

## Problem

In a trial of release 07bd3b8, a sign-up sheet with addresses was refused. The organizer had to supply IDs, coordinates and elevations, keep contacts in a
second spreadsheet, and mail shell commands. That does not scale to hundreds of hosts a week.

## Decisions

The alternatives in this table were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| How does the host get the code? | The organizer mails a link with the code as its fragment, and the page builds the file in the browser. The server stores no code, and `invite`, restores and key rotations work unchanged. | A status link from the sign-up that turns into the download. It needs no mail, but gives a key to whoever typed a trusted name, and four keys raise an alert. Attachments: mail merges handle them badly. |
| Where are applications stored? | A table of the registry, created when it is opened. Approval is one transaction, and backups already hold the file. | A database of their own, which strangers' writes would not lock. It needs a commit across two files. |
| What records an approval? | Only the member with the application's ID. A restore that recovers the member from a roster cannot approve it twice. | A state column. It would make the count of pending applications cheaper, which is most of a sign-up's time among 38,000 members. |
| IDs | 40 random bits. | A counter repeats after a restore, and collides with members from the roster. A digest of the contact lets members test guesses. |
| Sites | A member within 30 m shares its site. | A site for each application: four flats of one building would be a quorum. |
| Map | A grid, the organizer's GeoJSON, or tiles on request. A tap selects only from zoom 16 on. | Tiles by default tell a third party where each applicant lives. At the first zoom, a pixel is 250 to 500 m. |
| First boot | A shell script around `enroll`, `sensor setup` and `systemctl`, which erases the file last. A used code is refused for any other key, so that order costs nothing. | Erasing first: a power cut would leave an enrolled node that never starts. |

## Found on the way

- The registry used SQLite's `synchronous = FULL`, which does not sync the deletion of the rollback journal, so a power cut can undo the last commit. It now
  uses `EXTRA`. No test cuts the power; one kills the registrar.
- `secure_delete` only during `erase` passed its test because Debian's SQLite has it on by default. With it off for the earlier writes, erased contacts stayed in the file.
- A comma-separated file that a spreadsheet splits at semicolons turns `a;=1+1` into a formula, although no cell starts with `=`. The intake inserts a space.
- `approve --all` approves the list that it showed, not the one that exists after the confirmation.

## The loss of the server's disk

Applications since the last backup existed only on that disk. A confirmed one needs a second copy somewhere.

| Where | Verdict |
|---|---|
| The roster | It must not carry contacts. Even encrypted, strangers could add 10 MB to what every node downloads, and `erase` could not recall it. |
| The applicant's browser | Resubmission would recover only those who return, and undo `erase`. |
| The catalog's database | It is on the same disk by default. |
| One file each in `copy_directory`, which `[join]` requires | Built. The page confirms after both writes, and the registrar restores the missing applications at its start. |

The directory is never created, because it is missing when its disk is not mounted. The registrar only warns if it is on the registry's file system, since it cannot tell which
file systems share a disk. Decisions are not copied: an application that was rejected since the backup is pending again.
