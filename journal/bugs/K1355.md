# K1355: A pending change stops a subscription after a widening

Status: fixed

- **Found by:** independent testing of the unreleased fix of [K1343](K1343.md) on real processes, with PostgreSQL at the other end.
- **Symptom:** After `ALTER ... TYPE bigint` on both sides, a pending change stopped the subscription with "bigint here, and integer on the publisher". Since K1343 the table was also unreadable.
- **Cause:** The change's own type had to be that of the column here.
- **Fix:** A pending change may have a narrower integer type than the column has on both sides. The comparison after the rewrite finds a conversion.
- **Rejected:** Accepting a wider column here at any time. The comparison omits a column that does not match, so a conversion on the publisher would pass.
- **Limit:** [K1391](K1391.md) and [K1394](K1394.md) have replaced this rule. A change that arrives while only one side has the new type stops it until both have, and `ENABLE` has run.
- **Test:** `TestPendingChangeIsWidenedButNotConverted` in `internal/integration/subscription`.
