# The manual promised every version to webhooks and MQTT

- **Found by:** the tester who listed the promises (a model).
- **Symptom:** The same page said that a newer version replaces an unsent one, which is what happens.
- **Why no fix exists:** Take a receiver that returns after an outage, with ten versions waiting. Sent in order, nine outdated ones
  delay the warning, and can sound one that has been cancelled. Sent after the newest, they break the documented increase of
  versions, and revive a cancelled warning in programs that rely on it. The mesh too passes on only the newest version, so a
  gateway does not have them all.
- **Change:** The manual says that the newest version is sent. `/v1/cap` and the catalog have earlier ones.
- **Test:** `test_stalled_output_delays_no_other_and_later_gets_the_newest_version`.

Likewise, shadow mode passes the updates of earlier warnings, and not only drills. Otherwise a cancellation would not reach those who
were warned.
