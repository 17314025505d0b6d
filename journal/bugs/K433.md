# K433: A web page passed for an empty S3 listing

Status: fixed

- **Found by:** a review of what the product assumes of its environment
- **Symptom:** If a proxy answered a listing with status 200 and an HTML page, the location of a backup counted as unused.
- **Cause:** The client library decodes any XML document, whatever its root element.
- **Fix:** The transport fails a listing whose root is not `ListBucketResult`.
- **Cost:** The client repeats the request for a few seconds before it reports that.
- **Test:** `TestWebPageIsNoEmptyListing` in `internal/backup/archive`
