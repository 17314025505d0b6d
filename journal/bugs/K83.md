# K83: A small sequence is exhausted early

Status: fixed

- **Found by:** independent testing of schemas and of restores
- **Symptom:** After 11,000 of a `smallserial`'s 32,767 values, an insert through a second gateway, or after a restore, failed with 2200H.
- **Cause:** A gateway reserved up to 65,536 values whatever remained, and never returns unused ones.
- **Fix:** A block has at most 1/1,024 of the remaining values, decided in the transaction that reserves it.
- **Cost:** A sequence with under 67 million remaining values takes more commits: one for each value among its last 1,024. Not measured.
- **Test:** `TestGatewayLeavesMostOfSmallSequenceToOthers` in `internal/integration/isolation`
