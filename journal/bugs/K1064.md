# K1064: The console misses the slowest statement, and cuts off texts

Status: open

- **Found by:** independent testing of 0.4.0.
- **Symptom:** "Highest p99" misses the slowest statement if a gateway has over 100 texts. Holders and statements are cut off at most window widths, and only a mouse shows the rest.
- **Cause:** Not traced.
- **Tried:** Nothing yet.
- **Test:** None.
