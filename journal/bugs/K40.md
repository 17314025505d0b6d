# K40: `TestFailover` fails in some seeds

Status: not in this code

- **Found by:** the tests of the unreleased commit `4dbd9b3`
- **Symptom:** About 2 of 32 seeds exceeded their bounds at that commit.
- **Cause:** Its row locks, which the product does not have.
- **Fix:** Only bug fixes were taken from that commit. K34 has the cases in which this code misses the bound.
- **Cost:** None.
- **Test:** `TestFailover` in `internal/simulation`
