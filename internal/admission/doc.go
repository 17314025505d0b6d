// Package admission keeps long computations from delaying short requests.
//
// Go has no goroutine priorities. A goroutine that scans keeps its processor for 10 ms, and its thread
// keeps its core for a kernel time slice, while a commit needs dozens of wake-ups in sequence. A Scheduler
// therefore runs such work on a fixed number of dedicated threads, which the kernel preempts in favor of all others:
//
//	job := scheduler.NewJob()
//	err := job.Run(ctx, func() (hasMore bool, err error) { return processNextMorsel() })
//
// Several goroutines may call Run on one Job. Between steps, a thread turns to the job that has the
// earliest deadline. The deadline is later for a job that has used more time, so short jobs pass long
// ones, but by a bounded amount, so none starves.
package admission
