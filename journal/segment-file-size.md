# The size of segments on disk

> Blocks are now compressed one at a time, and only for a large gain, so the files take 33.5%. See [scans beyond memory](scans-beyond-memory.md#reads).

## Problem

Segments took 46% of the row store, and the target is 30%. The form in memory is what kernels read, so any denser encoding there
costs the scans that the segments exist for.

**What is counted.** The bytes of `segments/` over those of Pebble's sstables (Snappy), on one store, after a load, with every column of
`accounts`, `transfers` and `entries`. The write-ahead log is in neither figure. Block bounds and dictionaries (0.2% of the files' size) and
the stored overlays are in Pebble.

## Lower bound

Estimated from the generator's distributions, in bits per row, at 20 million transfers:

| | Bit-packed, as in memory | Each column's entropy | With correlations between columns |
| --- | --- | --- | --- |
| `entries` | 90 | 68 | 50 |
| `transfers` | 335 | 226 | 198 |
| Bytes per row of both; share of Pebble's 44 | 21.5; 49% | 15.1; 34% | 12.4; 28% |

So run-length and delta encodings and a better string encoding cannot reach 30% together. The 24-character reference alone has 120 random bits.

| Option | Outcome |
| --- | --- |
| Build only the columns that queries use | Not built. The ledger's scans read all but four columns, which hold under 2% of the bytes or are part of the key |
| Leave the reference out, and fetch it from Pebble for the rows that pass | Not built. A top-N passes thousands of rows before its threshold settles; at 10 µs each that doubles the query |
| Run lengths, a common divisor and a slope in memory | Not built. Estimated at 1.5 bytes per row, for an extra pass over every decoded column |
| A second encoding for files only (chosen) | Below |

## The file encoding

Each integer column is stored as its differences from the best of three predictions, chosen on a sample of 64 rows: none, the previous row,
or a line through an earlier column (the median of 32 slopes, so outliers do not move it). The differences are split by byte position, and each
position is Huffman-coded by `huff0`, copied, or reduced to one byte. That needs no code for exceptions or runs: a rare outlier costs about
one bit per row in each position that it reaches. Strings are Huffman-coded as they are.

| Transfers | Files before | Files after | sstables | Share |
| --- | --- | --- | --- | --- |
| 4 million | 276 MB | 175 MB | 608 MB | 45% to 28.9% |
| 30 million | 1,952 MB | 1,193 MB | 4,067 MB | 48% to 29.3% |

**The last six points depend on the data.** The loader's transfer IDs grow exactly linearly with time, and its fee is exactly 175 times the amount.
Those two predictions save an estimated 2.7 bytes per row. IDs from a sequence under uneven traffic would save less, and random IDs nothing;
without any correlation the ledger would be at about 35%.

## What it costs

One store, 104 million rows in 6.8 GB of regions, 270 MB of memory for segments, three runs each on a busy machine. The query sums an amount by currency over
two thirds of `transfers` and `entries`. The rows are the same; the uncompressed store had no overlays, and so a third more memory for columns.

| | Compressed | Not compressed |
| --- | --- | --- |
| Files | 1,550 MB | 2,517 MB |
| From the disk: elapsed; CPU | 448 to 467 ms; 2.1 to 2.3 s | 493 to 560 ms; 1.2 to 1.6 s |
| From the page cache: elapsed; CPU | 197 to 287 ms; 1.6 to 2.1 s | 138 to 177 ms; 1.0 to 1.2 s |

A scan that is larger than memory takes about 1.7 times the CPU, and the same time if the disk is its limit. A scan in memory is unaffected.
Compression is about a quarter of a rebuild's profile. Setting `minSavedFraction` to 1 gives the other design.

Two changes came from the profile of cold scans:

| Change | Effect |
| --- | --- |
| Open files for random reads, and announce all needed columns at once | The disk read 900 MB for 590 MB of columns, because read-ahead ran into the next column. It now reads 560 to 620 MB |
| Pack with AVX-512 (two byte permutations for 8 values; `PEXT` below 8 bits) | Repacking fell from 24% to 6% of the profile |
