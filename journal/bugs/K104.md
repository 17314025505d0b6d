# K104: Exchange recovery may duplicate rows after a choice among equal values

Status: fixed

- **Found by:** a lead from reading the code
- **Symptom:** A stage that runs again after a store failed may send a row to another partition than before, so that the row is duplicated or lost. This was not reproduced on real processes.
- **Cause:** `any_value`, `min`, `max` and grouping keys return any one of equal values such as 1.0 and 1.00. Those hash alike, but their text does not, and `IsRepeatable` ignored that. A partial `LIMIT` is not affected: its rows go to the gateway, never to an exchange.
- **Fix:** A fragment is not repeatable if an expression above an aggregate or a set operation, or a key of its output, can tell equal values apart.
- **Cost:** Such a query fails with 08006 when a store loses its intermediate rows, and must be run again.
- **Test:** `TestChoiceAmongEqualValuesIsNotRepeatableAsText` in `internal/plan`
