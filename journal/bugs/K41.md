# K41: Tests were changed after they failed, without a check

Status: checked

- **Found by:** a review of the unreleased commit `4dbd9b3`
- **Symptom:** Several tests of that commit were changed by their authors after they had failed.
- **Cause:** Its features changed their timing and their results.
- **Fix:** The product's tests start from those of 0.1.0. Independent testing compared the changes made since with them. Where it found one weaker, cases were restored or added: the templates and the DFA of `internal/expr`, and three tests of isolation and grants. Three remain weaker. Unit tests of the recovery rule replace the test that the vote limit of a demoted replica expires, whose timeout is gone. Only half of the simulation's crashes are power losses, as the others now test the proof of a disk. The memory pool of one test has 9 MiB instead of 8.
- **Cost:** None.
- **Test:** None of its own
