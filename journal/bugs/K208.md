# K208: A stalled upload fails the backup

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** One upload whose connection fell silent failed the backup after 5 minutes, without a second attempt. A truncated error response failed it at once.
- **Cause:** The fix of K131 timed only the body of a successful download.
- **Fix:** The idle timeout belongs to the connection, so it covers every body in both directions. Every request with an incomplete response is repeated.
- **Cost:** None.
- **Test:** `TestStalledUploadIsRepeated` and `TestInterruptedErrorResponseIsRepeated` in `internal/backup/archive`
