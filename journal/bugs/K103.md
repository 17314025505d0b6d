# K103: An increment exceeds the digits of numeric

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** An increment stored 131,073 digits, where any other addition raises 22003.
- **Cause:** `Delta.Apply` checked only the column's modifier.
- **Fix:** It also checks the range of `numeric`.
- **Cost:** None known.
- **Test:** `TestIncrementStaysWithinTheDigitsOfNumeric` in `internal/integration/isolation`
