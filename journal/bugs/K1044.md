# K1044: Commits of 16 to 512 KiB have no flow control

Status: open

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** A burst of 1,000 to 2,200 clients with 400 kB each delays single-row payments by 4 to 30 s, and can cost regions their leaders.
- **Cause:** By reading: credits cover only batches, and the bulk slots only large commits. A lone commit of one chunk has neither.
- **Tried:** Nothing yet. Every prewrite should be admitted by its bytes.
- **Test:** None.
