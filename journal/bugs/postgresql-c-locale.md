# Catalog commands crashed on a PostgreSQL database of the C locale

- **Found by:** the operator's tester (a model).
- **Symptom:** With the encoding SQL_ASCII, `restore` and `add-operator` ended in a `TypeError`.
- **Cause:** The client's encoding followed the database's, and psycopg then returns text as bytes.
- **Fix:** The client always uses UTF-8.
- **Cost:** None.
- **Test:** `test_postgresql_database_of_the_c_locale_stores_any_text`.
- **Limit:** A LATIN1 database cannot store other characters.
