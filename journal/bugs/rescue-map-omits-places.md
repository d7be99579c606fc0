# The rescuers' map omitted dead sites and facilities, and showed unknown places as calm

- **Found by:** the console tester, the user tester and the storage tester (models).

| Symptom | Cause | Fix |
|---|---|---|
| 5 of 10 dead sites at intensity 7.5 had no mark. | A silent site needed a peak, and these had died before their first pick. | A node that was online before the quake is silent if its district reports without it, or if its next upload is overdue. |
| Sites painted as IV were not marked, and their estimates lacked `≈`. | The threshold was 4.0, but the color starts at 3.5. | The threshold is 3.5, and a silent site has `is_estimated`. |
| A clinic 200 m from two silent sites had none near. | Only its own cell counted. | The eight around it count too. |
| A facility 50 km from any sensor showed "≈ 3.5", in new cells. | Every facility got the source's forecast. | Its intensity is `null`, and it has no cells. |
| One stray comma or quote dropped all later facilities, and one Windows-1252 byte dropped all. | The error ended the reader's generator. | The reader reports the row, and goes on at the next line. |
| An invalid row hid a dropped minus sign. | Only one error was kept. | Up to five of each kind are listed. |

- **Cost:** While the catalog is over a minute behind with its uploads (3.5 in a city), working sites are listed as silent until theirs arrive. Programs must accept a facility's `intensity` of `null`.
- **Tests:** `test_shaking_under_faults.py`, and `test_shaking_truth.py` for the dead sites.
