# Eleven new seeds fail (open)

**Found by:** the virtual campaign at ea05696: 11 of 3,000 seeds. All are in `tests/mesh/failing_seeds.txt`. None is traced, and no fix was tried.

| Seed | Failure | At a404307 |
|---|---|---|
| 86000242, 86000429 | A second ID | Fail |
| 86000246 | A second ID that warned twice and stayed unlinked | Fails |
| 86000471, 86001975, 3086000055 | A receiver was warned 19.4, 2.9 and 8.7 s after the first | Fail |
| 3086000060 | An unwarned node | Fails |
| 3086000208 | A false alert | Fails |
| 86001134 | A false alert, from [noise in a coda](new-roster-discards-the-detector.md) | **Passes** |
| 86001430, 3086000125 | An unwarned node | **Pass** |

The last three may be regressions of the mesh or the detector, or old faults that a change of timing exposed. The other seeds were not run at a404307, so
the failure rates of the two commits cannot be compared.
