# K207: A password with a compatibility character locks out the commands

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** With U+00B5 in the superuser's password, `psql` logged in, but every `tessel` command got 28P01.
- **Cause:** Verifiers and libpq normalize a password to NFKC, and pgx to NFC.
- **Fix:** The commands prepare the password as libpq does before they pass it to pgx.
- **Cost:** None.
- **Test:** `TestLocalClusterFollowsRotationOfPassword` in `cmd/tessel`
