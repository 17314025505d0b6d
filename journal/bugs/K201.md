# K201: A deleted local cluster leaves its files in `/dev/shm`

Status: fixed

- **Found by:** review of the fix of K3
- **Symptom:** A machine that had run many local clusters had 6,000 files there.
- **Cause:** Nothing removed the file of a node before the next boot.
- **Fix:** A local cluster has its own directory there, with a link to its manifest. The creation of a cluster removes each directory whose manifest is gone.
- **Rejected:** Removing any node's file once its data directory is absent. The disk may be mounted again, and then needs the file as its proof.
- **Cost:** A local cluster that was moved counts as deleted until its next start. Outside local clusters, each replaced disk still leaves one page.
- **Test:** `TestNewClusterRemovesSharedMemoryOfDeletedOnesOnly` in `cmd/tessel`
