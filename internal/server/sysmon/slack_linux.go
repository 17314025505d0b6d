package sysmon

// Without privileges, a thread gets another slack only from itself or from its creator. The monitor is the first
// thread that the runtime creates, before any Go code of the program runs, so the linker routes that call here.

/*
#cgo LDFLAGS: -Wl,--wrap=pthread_create

#include <pthread.h>
#include <stdatomic.h>
#include <sys/prctl.h>

enum { monitorSlackNanoseconds = 1000000 };

int __real_pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *), void *argument);

int __wrap_pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *), void *argument) {
	static atomic_flag hasCreatedThread = ATOMIC_FLAG_INIT;
	int slack = atomic_flag_test_and_set(&hasCreatedThread) ? 0 : prctl(PR_GET_TIMERSLACK, 0, 0, 0, 0);
	if (slack <= 0 || slack >= monitorSlackNanoseconds) {
		return __real_pthread_create(thread, attributes, run, argument);
	}
	prctl(PR_SET_TIMERSLACK, monitorSlackNanoseconds, 0, 0, 0);
	int result = __real_pthread_create(thread, attributes, run, argument);
	prctl(PR_SET_TIMERSLACK, slack, 0, 0, 0);
	return result;
}
*/
import "C"
