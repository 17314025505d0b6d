package replay

import "runtime"

// patch replaces each occurrence of original in a file of the standard library.
type patch struct{ file, original, replacement string }

var runtimePatches = []patch{
	// One fixed stream serves map seeds, math/rand, the order of select cases, and that of timers with equal deadlines.
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"},
	{"runtime/rand.go", "var readRandomFailed bool", `var readRandomFailed bool
var replayState uint64

//go:nosplit
func replayRand() uint64 {
	replayState += 0xa0761d6478bd642f
	high, low := math.Mul64(replayState, replayState^0xe7037ed1a0b428db)
	return high ^ low
}`},
	{"runtime/rand.go", "c := &mp.chacha8", `c := &mp.chacha8
	if getg() == mp.curg {
		return replayRand()
	}`},
	{"runtime/select.go", "cheaprandn(", "randn("},
	{"runtime/time.go", "cheaprand()", "rand32()"},
	// These caches allocate at random, which would change later addresses, and so the order of maps with pointer keys.
	{"runtime/iface.go", "cheaprand()", "rand32()"},
	{"crypto/internal/sysrand/rand.go", "if err := read(b); err", "if err := replayRead(b); err"},
	{"crypto/internal/sysrand/rand.go", "var urandomErr error", `var urandomErr error
var replayState uint64

//go:norace
func replayRead(b []byte) error {
	for i := range b {
		replayState = replayState*6364136223846793005 + 1442695040888963407
		b[i] = byte(replayState >> 56)
	}
	return nil
}`},

	// Preemption and the starvation mode of a mutex depend on the real clock.
	{"runtime/proc.go", `const haveSysmon = GOARCH != "wasm"`, "const haveSysmon = false"},
	{"internal/sync/mutex.go", "starvationThresholdNs = 1e6", "starvationThresholdNs = 1e18"},
	// In place of preemption and parallelism, a goroutine enters the run queue at a random index, and yields before 1 in 32 locks.
	{"runtime/proc.go", "pp.runq[t%uint32(len(pp.runq))].set(gp)\n\t\tatomic.StoreRel", `pp.runq[t%uint32(len(pp.runq))].set(gp)
		if gp.bubble != nil {
			last, other := &pp.runq[t%uint32(len(pp.runq))], &pp.runq[(h+uint32(replayRand())%(t-h+1))%uint32(len(pp.runq))]
			*last, *other = *other, *last
		}
		atomic.StoreRel`},
	{"runtime/proc.go", "func goyield() {", `//go:linkname replayYield sync.replayYield
func replayYield() {
	if gp := getg(); gp.bubble != nil && gp.m.locks == 0 && replayRand()%32 == 0 {
		goyield()
	}
}

func goyield() {`},
	{"sync/runtime.go", "func runtime_Semacquire(s *uint32)", "func runtime_Semacquire(s *uint32)\n\nfunc replayYield()"},
	{"sync/mutex.go", "\tm.mu.Lock()", "\treplayYield()\n\tm.mu.Lock()"},

	// With GODEBUG=gcstoptheworld=2, only the start of a collection and the scavenger still depend on the real clock.
	{"runtime/mgcpacer.go", "c.runway.Store(uint64((c.consMark *", "c.runway.Store(uint64((0 *"},
	{"runtime/mgc.go", "go bgscavenge(c)", "c <- 1"},
	// While the main goroutine is locked to its thread, a race decides how many other threads are allocated.
	{"runtime/proc.go", "lockOSThread()\n\n\tif mp != &m0", "if mp != &m0"},
	{"runtime/proc.go", "needUnlock = false\n\tunlockOSThread()", "needUnlock = false"},

	// The process learns nothing about the machine, the user or its own use of resources.
	{"runtime/os_linux.go", "numCPUStartup = getCPUCount()", "numCPUStartup = 1"},
	{"syscall/syscall_linux.go", "return openat(_AT_FDCWD, path, mode|O_LARGEFILE, perm)", "return -1, ENOENT"},
	{"os/stat_unix.go", "syscall.Stat(name, &fs.sys)", "syscall.ENOENT"},
	// The length of the binary's own path would select a size class, and so shift later addresses.
	{"os/file_unix.go", "syscall.Readlink(name, b)", "0, syscall.ENOENT"},
	{"os/sys_linux.go", "err = syscall.Uname(&un)", "un.Nodename[0] = 'h'"},
	{"runtime/cgroup_linux.go", "func defaultGOMAXPROCSInit() {", "func defaultGOMAXPROCSInit() {\n\tif true {\n\t\treturn\n\t}"},
	{"syscall/zsyscall_linux_" + runtime.GOARCH + ".go", "_, _, e1 := RawSyscall(SYS_GETRUSAGE, uintptr(who), uintptr(unsafe.Pointer(rusage)), 0)", "var e1 Errno\n\trusage.Utime.Sec = 1"},
}
