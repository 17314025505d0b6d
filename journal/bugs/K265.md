# K265: An upsert does not lock a row that fails its WHERE

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** Two transactions locked a payment with `ON CONFLICT DO UPDATE ... WHERE false`, checked its refunds and added one each. Both committed, and refunded 160 of 100.
- **Cause:** The statement skipped such a row. PostgreSQL locks it.
- **Fix:** It writes the row back unchanged, as `FOR UPDATE` does.
- **Cost:** An upsert that skips unchanged rows now writes them, without their index entries, and conflicts with their other writers. They count toward the size limit of a transaction. In one run on three busy cores, six clients that upsert the same two unchanged rows fell from about 1,040 to 80 statements a second. With a returned row in each transaction, half of them got 40001, and none did before. `DO NOTHING` locks nothing.
- **Test:** `TestUpsertLocksARowThatFailsItsCondition` in `internal/integration/isolation`
