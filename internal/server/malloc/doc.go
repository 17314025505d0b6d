// Package malloc configures the C allocator of Pebble and the SQL parser. It bounds the retained free memory,
// and asks for huge pages in large zeroed blocks.
package malloc
