# K249: A password that SASLprep prohibits locks out the commands

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** With Latin and Hebrew letters and U+00A0 in a password, `psql` logged in, but every `tessel` command got 28P01.
- **Cause:** Verifiers and libpq use a password unchanged if SASLprep rejects it. pgx has other rules, and no option to turn them off.
- **Fix:** The commands give pgx an equivalent key of HMAC that ends in a zero byte, which pgx leaves unchanged.
- **Cost:** Such a password works only with SCRAM, the one method that Tessel offers.
- **Rejected:** A verifier by the rules of pgx would lock out libpq.
- **Not covered:** [K297](K297.md), whose fix has replaced this one.
- **Test:** `TestLocalClusterFollowsRotationOfPassword` in `cmd/tessel`
