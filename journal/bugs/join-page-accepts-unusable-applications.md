# The join page saved applications that were unusable, doubled or never pending

**Found by:** the tester of the console and the join page (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A first name alone, or an address without a top-level domain, was saved as the contact. | Only an empty one was refused. | The contact must contain an e-mail address or a number of five digits. |
| Applying again from 4 m away made two members. | A repeat had to be equal byte for byte, and two taps never are. | The same texts within the radius of one site are one application. |
| A repeat after a rejection said "saved", and stayed rejected. | It got the old row. | It is pending again. |
| A revoked host's new application was never pending. The second tester of the operator's tools (a model) found that. | It got the revoked member's row. | It gets a new ID (`test_former_host_can_apply_again`). |
| An elevation of "12,5" was stored as 125 m. | The browser's number field dropped the comma. | The page reads either decimal separator, and refuses one that could separate thousands. |
| A blank name was told to shorten its note, and errors stayed after their field was corrected. | One text for every HTTP 400. | Each field has its own, which an edit clears. |

**Changed tests:** Two tests used a contact of markup alone, and one name for a building's hosts. They now add an address, and use different names.

**Tests:** `test_repeat_from_the_same_building_is_one_application_and_undoes_a_rejection` and `test_invalid_applications_get_their_cause_and_are_not_stored` in `tests/administration/join/test_applications.py`, and
`test_each_invalid_field_is_named_and_a_decimal_comma_is_read` in `test_page.py` beside it.
