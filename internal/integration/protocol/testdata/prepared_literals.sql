CREATE TABLE events (id int PRIMARY KEY, created timestamptz); CREATE INDEX ON events (created)
SET TIME ZONE 'UTC'
PREPARE get_epoch AS SELECT extract(epoch FROM timestamptz '1970-01-02 00:00')::int, '1970-01-02'::text::timestamptz, '{1970-01-02}'::timestamptz[]
PREPARE add_event AS INSERT INTO events VALUES ($1, '2024-01-01 00:00')
PREPARE count_events AS SELECT count(*) FILTER (WHERE created + interval '1 h' = '2024-01-01 01:00') FROM events WHERE created = '2024-01-01 00:00'
PREPARE compare_times AS SELECT timestamptz 'now' < now()
SET TIME ZONE 'Asia/Tokyo'
EXECUTE get_epoch
EXECUTE add_event(1)
SELECT * FROM events
EXECUTE count_events
EXECUTE compare_times
