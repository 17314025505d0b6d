# K1047: The feed's tracker of unique keys is outside the pool

Status: fixed

- **Found by:** independent testing
- **Symptom:** Streaming an update of 2 million rows with six unique indexes took a gateway of 512 MiB to 945 MiB.
- **Cause:** Two maps had an element for each released and each taken value of the window.
- **Fix:** The values go through the window's external sort, which brings the two uses of one together. The pool is charged for a byte for each update, and in a publication without deletes or inserts for the dependencies.
- **Cost:** 37 bytes of temporary files for each value.
- **Measured:** An update of 250,000 rows with six unique indexes took the gateway to 238 MiB, against 281 MiB before, in 10.4 s against 9.9 s (once each). The size of the report was not repeated.
- **Test:** `TestUniqueKeysOfALargeTransactionStayWithinThePool` in `internal/changefeed`.
