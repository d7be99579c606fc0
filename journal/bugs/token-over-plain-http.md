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

**Follow-up:** A tester of the fix (a model) passed a token in clear text between two proxies, of which the second passed on the first
one's scheme. Each public hop now needs a scheme of its own. So a proxy behind a CDN must append its scheme. Plain HTTP through a proxy
that omits `X-Forwarded-For` is refused even from a private client, whose address is then unknown.

## Open: a proxy that reports nothing

No fix exists, for two independent reasons.

1. The catalog sees only a connection's address and bytes. A TCP forwarder on its machine and the documented `ssh -L` tunnel both
   connect from loopback and deliver the client's bytes unchanged. Any rule therefore treats them alike. A separate port or secret
   for tunnels only moves the question, because the forwarder can point there too. The same holds for a proxy that reports a wrong scheme.
2. The client sends the token in its first request. It has crossed the clear-text hop before the catalog can decide anything, so a
   refusal only informs the operator.

Only the client can prevent the exposure. The console does: it sends no token to another machine over plain HTTP. For `curl` and FDSN
clients it would take TLS that ends in the catalog, or signatures in place of bearer tokens, and either breaks every documented client.
`test_proxies.py` has the case, marked as expected to fail.
