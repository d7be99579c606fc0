# Explanations were lost or not replaced

- **Found by:** the connectors tester (a model).
- **Symptom:** ntfy kept a corrected explanation, push retried it after its correction, and a restarted push sender or a
  full stream skipped it.
- **Cause:** Each text had its own sequence ID and retries, and only alerts were replayed.
- **Fix:** An event's explanations share an ntfy sequence ID and a push topic. A correction withdraws the retries.
  Senders and resumed streams replay them.
- **Test:** `test_later_explanation_replaces_the_earlier_one`,
  `test_restarted_sender_sends_an_explanation_until_its_correction`. The resumed stream has none.
- **Cost:** A restart can repeat a silent push message.
