# K30: The expiry alert ignores the authority, and SASLprep differs from libpq's

Status: fixed

- **Found by:** independent testing of security
- **Symptom:** The expiry metric stayed far in the future while the authority's certificate expired. A password with U+200B did not log in through libpq.
- **Cause:** The metric read only the node's certificate. The library's SASLprep removes U+200B, which libpq maps to a space.
- **Fix:** The metric has the earliest expiry of the verified chain. Passwords are prepared in libpq's order.
- **Failed attempts:** The first fix missed U+1806, which the library's table lacks.
- **Cost:** A password with U+200B or U+1806 must be set again.
- **Test:** `TestExpiryTimeIncludesTheAuthority` and `TestPasswordsArePreparedAsByLibpq` in `internal/credentials`
