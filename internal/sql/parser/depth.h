#include <stdbool.h>

#define MAX_TREE_DEPTH 2048

// is_statement_too_deep reports whether sql parses to more than MAX_TREE_DEPTH nested nodes and lists.
bool is_statement_too_deep(const char *sql);
