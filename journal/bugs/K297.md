# K297: A rejected password of exactly 64 bytes locks out the commands

Status: fixed

- **Found by:** the author of the fix of [K249](K249.md)
- **Symptom:** That of K249.
- **Cause:** pgx normalized passwords by other rules than libpq. HMAC neither pads nor hashes a key of this length, so no other key is equivalent.
- **Fix:** pgx 5.14.1 applies the SASLprep of PostgreSQL, and the workaround of K249 is gone. It agreed with the verifiers on every code point, alone and in two contexts. Verifiers no longer get the U+034F that the normalizer inserts after 30 combining marks in a row, which libpq and pgx lack.
- **Cost:** A password with such a run, which `psql` could never use, must be set again for the commands.
- **Test:** `TestLocalClusterFollowsRotationOfPassword` in `cmd/tessel`
