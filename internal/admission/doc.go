// Package admission shares a node's memory and processors among statements, so that none takes the node
// past its limit, short requests pass long ones, and an overload queues instead of collapsing.
//
// # Memory
//
// Whatever grows with a statement's input is charged to a MemoryAccount of the node's one MemoryPool:
//
//	account := admission.MemoryAccount{Pool: pool}
//	defer account.Clear()
//	err := account.Resize(size)          // fails at once
//	err = account.Reserve(ctx, demand)   // waits, older statements first
//
// Work whose size is unknown starts at once. Once it is large it needs an admission, of which the pool gives
// few. Without admissions, all statements of an overload would grow together until each was refused.
//
// # Processors
//
// Go has no goroutine priorities. A goroutine that scans keeps its processor for 10 ms, and its thread
// keeps its core for a kernel time slice, while a commit needs dozens of wake-ups in sequence. A store's Scheduler
// therefore runs such work on a fixed number of dedicated threads, which the kernel preempts in favor of all others:
//
//	job := scheduler.NewJob(startTime)
//	err := job.Run(ctx, func() (hasMore bool, err error) { return processNextMorsel() })
//
// Several goroutines may call Run on one Job. A gateway's Throttle parks goroutines instead. Both choose
// the next work as runQueue describes.
package admission
