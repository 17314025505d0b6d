# Row format

## Problem

Keys must sort as their SQL values do, for every type. Values must survive `ADD COLUMN` and `DROP COLUMN` without a rewrite,
and the storage layer must be able to add to a column without knowing the table.

## Keys

| Option | Result |
| --- | --- |
| Integers as 8 bytes with the sign bit inverted | 28 bytes for a ledger entry's key, and `smallint` and `bigint` bounds would need a cast or the same 8 bytes |
| A length marker, then the significant bytes (chosen) | About 21 bytes for that key. All integer types encode alike, so a `bigint` parameter bounds a `smallint` key directly |

These sizes are computed, not timed. Every column starts with a marker, which leaves room for NULL in secondary indexes.

Values that are equal in SQL must have one key: `1.0` and `1.00`, `0` and `-0`, `'1 day'` and `'24 hours'`. The key then cannot
return the value that was inserted. Storing only the lost part (a scale, a sign) needs a rule per type. Instead, a numeric,
float, interval or array key column is stored in the value too, and is read from there. That costs a few bytes for rare key
types, and the batch decoder needs fast key paths for integers and strings only.

## Values

| Option | Why or why not |
| --- | --- |
| Positional, with a schema version | Smallest, but every reader needs every old version of the schema, and increments would need it in the storage layer |
| An offset table | Constant-time access to one column, for 2 to 4 more bytes per column. Large scans read column segments, so little would use it |
| Tagged fields (chosen) | One byte per column holds the ID difference and the kind. NULL takes no byte. Self-describing, so an increment rewrites one field and copies the others |

An absent field means the column's `MissingValue`. That makes `ADD COLUMN ... DEFAULT` free, with one consequence: code without
the schema cannot tell NULL from "added later", so such a column does not take increments.

A delta carries its column's type. Without that, the store could not check the range of `integer` or `numeric(18,4)`.

## Fuzzing before the first release

Each of the seven fuzz targets ran for 10 minutes on one core, with 0.2 to 3.2 million inputs. One failed: the key of an interval whose months and days
were both at their limits decoded to another value. After the fix it passed 10 minutes too. `FuzzParse` spends most of its time minimizing
inputs unless it gets `-fuzzminimizetime 5x`.
