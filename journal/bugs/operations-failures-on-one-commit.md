# Late alerts, a missed quake and a stale siren in the operations campaign (open)

**Found by:** the operations campaign, `--seed 9406` at 4009c3f.

**Symptom:** Eight alerts were late, one quake was missed, one siren started 37.5 s after its alert arrived, and one
trial's certificates cite picks that the record lacks. [The campaign's journal](../campaigns-after-0.2.0.md) lists the
trials.

**Cause:** The siren has [its own entry](siren-starts-late-after-a-pause.md). So have [the late alerts](late-alerts-in-the-operations-campaign.md). The missing picks were [the harness's fault](operations-record-omitted-revoked-picks.md). The missed quake is not traced; a later run of that trial [missed one at a restart](restart-drops-a-saved-pick-from-the-quorum.md).

**Test:** None yet besides the campaign, whose seed does not fix the keys or the timing.
