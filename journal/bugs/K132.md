# K132: A large INSERT with a smallserial is slow

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** After the fix of K83, inserting 30,000 rows took about 10 s.
- **Cause:** A block had at most 1/1024 of the remaining values, so the statement waited for about 2,300 reservations.
- **Fix:** A statement may reserve 1/16 of what it has taken, and returns the unused part at its end. A first attempt without that return left a larger gap than the test of K83 allows.
- **Cost:** The insert took 1.18 s in one run on a loaded machine. The gap stays if the statement is canceled, or another gateway has reserved a later block.
- **Test:** `TestBurstOnASmallSequenceReservesFewBlocks` in `internal/integration/isolation`
