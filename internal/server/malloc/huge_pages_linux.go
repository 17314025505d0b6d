package malloc

// A search of a memtable visits about 30 nodes in random pages, and with small pages each visit misses the TLB too.
// Pebble allocates memtables with calloc and has no hook for it, so the linker routes the program's calls here.
//
// On a virtual machine the first touch of a huge page can take 7 ms, for which all of the engine's commits would
// wait. So a thread takes those faults ahead of them.

/*
#cgo LDFLAGS: -Wl,--wrap=calloc

#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>

// populateWrite is MADV_POPULATE_WRITE of Linux 5.14, which older headers lack.
enum { hugePageBytes = 2 << 20, minAdvisedBytes = 16 * hugePageBytes, populateWrite = 23 };

typedef struct { uintptr_t start, end; } pageRange;

// populatePages changes no content, so it is harmless if the block has been freed. One call for
// each page lets other threads take the lock of the address space in between.
static void *populatePages(void *argument) {
	pageRange *range = argument;
	while (range->start < range->end && madvise((void *)range->start, hugePageBytes, populateWrite) == 0) {
		range->start += hugePageBytes;
	}
	free(range);
	return NULL;
}

// startPopulating leaves the faults to the block's user if it fails.
static void startPopulating(pageRange pages) {
	pageRange *range = malloc(sizeof *range);
	if (range == NULL) {
		return;
	}
	*range = pages;
	sigset_t allSignals, previousSignals;
	sigfillset(&allSignals);
	pthread_sigmask(SIG_SETMASK, &allSignals, &previousSignals);
	pthread_t thread;
	if (pthread_create(&thread, NULL, populatePages, range) == 0) {
		pthread_detach(thread);
	} else {
		free(range);
	}
	pthread_sigmask(SIG_SETMASK, &previousSignals, NULL);
}

static _Atomic int usesHugePages;

static void useHugePages(void) { usesHugePages = 1; }

void *__real_calloc(size_t count, size_t size);

void *__wrap_calloc(size_t count, size_t size) {
	void *block = __real_calloc(count, size);
	if (block != NULL && count * size >= minAdvisedBytes && usesHugePages) {
		uintptr_t pageMask = -(uintptr_t)hugePageBytes;
		pageRange pages = {((uintptr_t)block + hugePageBytes - 1) & pageMask, ((uintptr_t)block + count * size) & pageMask};
		if (madvise((void *)pages.start, pages.end - pages.start, MADV_HUGEPAGE) == 0) {
			startPopulating(pages);
		}
	}
	return block;
}
*/
import "C"

// UseHugePages asks for huge pages in each later zeroed block of 32 MiB or more, and makes it resident.
func UseHugePages() { C.useHugePages() }
