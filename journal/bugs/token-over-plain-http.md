# A token was accepted over plain HTTP from a public address

**Found by:** the testers of the guards and of the console (models).

**Symptom:** A request through a local proxy without TLS, or a direct one with `X-Forwarded-Proto: https`, got the
members' positions. Two chained HTTPS proxies were refused, and the console then said that the catalog was not
answering.

**Cause:** The check ignored the header from a private peer, believed it from a public one, and compared it as one
string. The page handled only status 401.

**Fix:** Every hop must be HTTPS or come from a private address: the connection itself, and each that a proxy reports.
The sign-in dialog shows the refusal.

**Cost:** A proxy that reaches the catalog from a public address is refused, because that hop is clear text.

**Test:** `tests/catalog/api/test_proxies.py`, with nginx, and the refused sign-in in
`tests/catalog/console/test_page.py`.

**Still open:** A tester of the fix (a model) passed a token in clear text through a proxy that sets no header, and through a
second proxy that passes on the first one's scheme. Their headers equal those of an SSH tunnel and of two HTTPS proxies, so
refusing them would refuse those too. `test_proxies.py` has both, marked as expected to fail. Plain HTTP through a proxy that
omits `X-Forwarded-For` is refused even from a private client, whose address is then unknown.
