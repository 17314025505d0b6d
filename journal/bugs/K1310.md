# K1310: The feed omits the values of a new key and of a volatile `USING`

Status: fixed

- **Found by:** reading, during the fix of [K1142](K1142.md)
- **Symptom:** After `ADD id serial, ADD PRIMARY KEY (day, id)`, or `ALTER id TYPE uuid USING gen_random_uuid()` on a column that identifies rows, the stream had none of the new values if the table has partitions, a filter or references. No subscriber could match the later changes.
- **Cause:** An update cannot find a row by a key that was NULL, so the fix of [K1141](K1141.md) left out keys. It took every `USING` as repeatable.
- **Fix:** A volatile `USING` counts as a volatile default. If it fills a column of the key, the commit describes the table without a key, and sends whole previous rows. The stop of K1142 applies.
- **Cost:** A subscriber without an index finds each row by a scan. Not timed.
- **Test:** `TestSubscriberGetsTheValuesOfANewKey` and `TestVolatileValuesOfAnIdentityEndTheStreamUntilTheyAreDeclared` in `internal/integration/changefeed`.
