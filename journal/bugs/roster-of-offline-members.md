# A restore lost a roster that only offline members had

**Found by:** the developer of the restore's first fix (a model), as its remainder. A tester of that fix (a model) found
the reuse of a version by two restores.

**Symptom:** If no holder of the newest roster answered before the restored server published, its revocations were
undone. Its new members were refused for good, with their saved picks. Two restores from one roster signed the same
version twice.

**Cause:** Only the server asked, and it stopped at its first publication.

**Fix:** A node that sees the catalog behind its roster, or more than one version ahead, offers the roster to the
registrar, with the delta protocol in reverse. Before the first publication everything is merged. After it, enrollments,
revocations and moves are. A recovered member gets the next free index; if that is not its old one, the node exits for a
restart, and signs its saved picks again as it uploads them. The skipped count is random, and a publication exceeds
every recovered version.

**Not chosen:** Merging the mode, settings and quarantines late would let a returning node put a live network into
shadow mode. Refusing to publish until most members answer would block a restore during an outage. Skipping indexes
needs placeholder members whose keys change later, which the released versions exclude.

**Cost:** One small request to the registrar from each node that skips a version, and an old roster in its memory until
the answer. The registrar reads bodies of up to 4 MiB, within the listener's total of 64 MiB.

**Limits:** Nodes of release 0.2 or earlier offer nothing. A roster of a retired key is refused, since a thief could have signed it.

**Test:** `tests/administration/test_roster_recovery.py`, which replaces the expected failure in `test_restore.py` (that
one ran no registrar), and `test_two_restores_from_one_roster_use_different_versions`

**After review:** The tester of this fix (a model) found two gaps. After a lost committee reset the members kept their
epoch, which the catalog and new subscribers refused. The next roster now vouches for the recovered epochs, appoints a
committee above them, and keeps a lost `finish-upgrade`. And the restart for a new index discarded that node's own
offer, which is now sent first. Tests: `test_lost_committee_resets_are_vouched_for_and_superseded`,
`test_member_offers_its_roster_before_it_restarts`.

**Mode, settings and quarantines:** They were still dropped after the first publication, so a noisy site counted again,
and a network that had gone live stayed in shadow mode. They are now merged as before the first publication. The two
changes that would stop all warnings, shadow mode and quarantines that leave no quorum, are listed in `history` and not
repeated. A mode that the organizer selected after the restore prevails, even if that changed nothing. Tests:
`test_quarantine_and_settings_return_after_the_first_publication`, `test_switch_to_live_mode_returns_unless_overruled`
and `test_late_changes_that_would_stop_all_warnings_are_only_listed`, each seen failing first.

An offer was also lost if the node restarted between replacing its roster and reaching the registrar. The replaced file now keeps a hard link,
`roster.bin.VERSION.offer`, until the answer. With a single link, an earlier unanswered offer displaced the lost roster, as a tester (a model) showed, so the latest four
are kept. Test: `test_offer_survives_a_restart_before_the_registrar_answers`.

**Several lost rosters:** The tester of that change (a model) lost a switch to live mode and one back to shadow mode.
The first was recovered, and the second then refused as silencing a live network. Shadow mode is now omitted only if the
restored server itself published live mode. Between the two offers, the network is live. Test:
`test_last_lost_mode_prevails_after_an_earlier_one_was_recovered`.
