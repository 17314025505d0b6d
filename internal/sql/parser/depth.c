// Measures the depth of libpg_query's own syntax tree, before the library recurses over it without a limit.
//
// copyObjectImpl is the only traversal that knows every node type. It calls check_stack_depth at each node, which
// does nothing in libpg_query. The linker redirects that call to this file; see the flags in depth.go.

#include "depth.h"

#include <setjmp.h>
#include <stdint.h>
#include <stdlib.h>

// The headers of libpg_query are not on the include path of this package.
typedef struct {
	void *tree;
	char *stderr_buffer;
	void *error;
} RawParseResult;
RawParseResult pg_query_raw_parse(const char *input, int options);
void *pg_query_enter_memory_context(void);
void pg_query_exit_memory_context(void *context);
void pg_query_free_error(void *error);
void *copyObjectImpl(const void *node);
int __real_exprLocation(const void *node);

// Traversal holds the stack frame address of each node from the root to the current one.
typedef struct {
	jmp_buf on_too_deep;
	int depth;
	uintptr_t frames[MAX_TREE_DEPTH];
} Traversal;

static __thread Traversal *current_traversal;

void __wrap_check_stack_depth(void) {
	Traversal *traversal = current_traversal;
	if (traversal == NULL) {
		return;
	}
	uintptr_t frame = (uintptr_t)__builtin_frame_address(0);
	while (traversal->depth > 0 && traversal->frames[traversal->depth - 1] <= frame) {
		traversal->depth--;
	}
	if (traversal->depth == MAX_TREE_DEPTH) {
		longjmp(traversal->on_too_deep, 1);
	}
	traversal->frames[traversal->depth++] = frame;
}

// is_tree_too_deep leaves a copy of root in the current memory context.
static bool is_tree_too_deep(const void *root) {
	Traversal traversal;
	traversal.depth = 0;
	current_traversal = &traversal;
	if (setjmp(traversal.on_too_deep) != 0) {
		current_traversal = NULL;
		return true;
	}
	copyObjectImpl(root);
	current_traversal = NULL;
	return false;
}

// The grammar recurses over an expression only to locate an error in it. -1 is an unknown location.
int __wrap_exprLocation(const void *node) { return is_tree_too_deep(node) ? -1 : __real_exprLocation(node); }

bool is_statement_too_deep(const char *sql) {
	void *context = pg_query_enter_memory_context();
	RawParseResult result = pg_query_raw_parse(sql, 0);
	bool is_too_deep = is_tree_too_deep(result.tree);
	if (result.error != NULL) {
		pg_query_free_error(result.error);
	}
	free(result.stderr_buffer);
	pg_query_exit_memory_context(context);
	return is_too_deep;
}
