package admission

import "sync"

// ThreadPool runs functions on threads of their own, which it creates on demand and reuses. Unlike the steps of a
// Scheduler, the functions may block, and their callers bound their number. It is safe for concurrent use.
type ThreadPool struct {
	// PrepareThread is called once on each of the pool's goroutines. See LowerThreadPriority.
	PrepareThread func()

	threads sync.WaitGroup
	mutex   sync.Mutex
	// idleThreads is a stack.
	idleThreads []*poolThread
}

type poolThread struct {
	tasks chan func()
	done  chan struct{}
}

// Run returns after task.
func (p *ThreadPool) Run(task func()) {
	thread := p.takeThread()
	thread.tasks <- task
	<-thread.done
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idleThreads = append(p.idleThreads, thread)
}

func (p *ThreadPool) takeThread() (thread *poolThread) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idleThreads) - 1; last >= 0 {
		thread, p.idleThreads = p.idleThreads[last], p.idleThreads[:last]
		return thread
	}
	thread = &poolThread{tasks: make(chan func(), 1), done: make(chan struct{}, 1)}
	p.threads.Go(func() {
		p.PrepareThread()
		for task := range thread.tasks {
			task()
			thread.done <- struct{}{}
		}
	})
	return thread
}

// Close ends the threads. It must follow all calls of Run.
func (p *ThreadPool) Close() {
	for _, thread := range p.idleThreads {
		close(thread.tasks)
	}
	p.threads.Wait()
}
