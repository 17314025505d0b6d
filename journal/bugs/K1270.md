# K1270: The dictionaries of segments have no common limit

Status: fixed

- **Found by:** independent testing of 0.5.1 on real processes.
- **Symptom:** With 14 partitions of 6 text columns whose values repeat twice, an idle store with a limit of 512 MiB had 810 to 933 MiB. 749 MiB of dictionaries outlived `DROP TABLE`.
- **Cause:** Each column of each table could take 12 MiB, which nothing evicts, and only six hours without a scan freed them. A refused batch of values also stayed in the dictionary's arena, uncounted.
- **Fix:** All dictionaries share a fifth of the segments' memory, and one may take only half of what the others leave. Values enter a dictionary only once their whole batch fits. An idle table without rows starts anew.
- **Cost:** Beyond that share, columns with many values are stored as text, and their grouping hashes each row. A store whose stored dictionaries exceed it builds its segments again, once.
- **Tests:** `TestDictionariesShareOneLimitAcrossRestarts` and `TestIdleTableWithoutRowsFreesItsDictionaries` in `internal/segment`.
