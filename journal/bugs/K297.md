# K297: A rejected password of exactly 64 bytes locks out the commands

Status: open

- **Found by:** the author of the fix of [K249](K249.md)
- **Symptom:** That of K249.
- **Cause:** HMAC neither pads nor hashes a key of this length, so no other key is equivalent.
- **Fix:** None. It needs a change of pgx, or a SCRAM exchange outside it.
- **Cost:** None.
- **Test:** `TestPgxKeepsARejectedPasswordOfTheBlockSize` in `internal/credentials`, an expected failure
