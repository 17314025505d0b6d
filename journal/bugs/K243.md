# K243: A few valid inputs are refused

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** The time `2024.002T24:00Europe/Paris` and the interval `1-1.` failed with 22007, although PostgreSQL and 0.1.0 read them. `substring(x SIMILAR $1 ESCAPE $2)` failed with 22P02.
- **Cause:** These remain of [K193](K193.md) and [K195](K195.md). The syntax tree of that call equals that of `FROM $1 FOR $2`.
- **Fix:** A time may follow a day of the year, and a lone point in an interval is 0, as in PostgreSQL. The keyword between the two parameters decides their type, so positions without types still work as in 0.1.0.
- **Cost:** None.
- **Test:** `TestIrregularValidInputsAreAccepted` in `internal/integration/protocol`; `TestIrregularInputIsReadWholeOrRefused` in `internal/types`
