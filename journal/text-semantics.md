# Zones, templates, regular expressions and char(n)

## Problem

Outside checks found wrong answers in time zones and templates, and the manual excused others in regular expressions and `char(n)`.
The tests had compared a few dozen hand-picked samples with PostgreSQL. They now generate templates, patterns and date input, and visit every zone.

## Zones

A name has two meanings. The setting `TimeZone` looks in the IANA database, while a literal or `AT TIME ZONE` tries abbreviations first, so `CET` has
daylight saving time only in the first. One function for both was the bug. POSIX zones become TZif data for package `time`, which avoids a second
implementation of the rules. That package needed two corrections: it applies rules only from 1970, and `ZoneBounds` can start a period before the last listed transition.

Plans are shared by sessions, so a literal that depends on the zone or the date order stays a cast, and a prepared statement carries the environment of its preparation.
The first version evaluated such casts lazily, and accepted an invalid date if no row reached it. They are now evaluated before the query runs.

## Regular expressions

| Option | Result |
| --- | --- |
| Package `regexp`, with `Longest` unless a quantifier is lazy (0.1.0) | Wrong groups in 4 statements of PostgreSQL's regression file |
| Package `regexp` for the bounds, and own code for the groups | Not built: it cannot search from an offset with context or give the shortest match, and the groups need an NFA anyway |
| A backtracking library | Not built: Perl's choice of groups, and exponential time |
| Own parser, NFA and DFA (`expr/regex`) | Chosen. Lookaround and cancellation of every function came with it |

Tests for a match use a cached DFA, as before. Extracting groups takes one scan for each part of the pattern: `BenchmarkGroups` took 4.7 µs on a busy machine,
and 4.0 µs once the search skipped bytes with which no match ends.
A longer run of generated patterns found two bugs that the first 4,000 had missed: a backward scan left a bounded repetition, and PostgreSQL drops the preference of a final `{1,1}?`.

## char(n)

Storing the padding would have changed the format of keys and slowed every comparison. Refusing mixed lengths would have broken working queries such as `coalesce(code, 'x')`.
Instead only such expressions have a second kind, `KindPaddedChar`, and they are sorted and grouped through the comparison keys that `jsonb` already uses.

## What the port of `4dbd9b3` did not take

This entry is from that commit. The releases 0.2.x fixed the same faults with their own versions of this code, which have had independent testing, so those stayed.
Not taken: lookaround in regular expressions, and POSIX zones with daylight saving rules. Both are refused. [Date orders](column-types.md#date-orders) were written again on the released code.
