package localcluster

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// Role is the kind of a node.
type Role string

// The roles.
const (
	RoleMeta    Role = "meta"
	RoleStore   Role = "store"
	RoleGateway Role = "gateway"
)

const killTimeout = 30 * time.Second

var errAlreadyRunning = errors.New("the node is already running")

// Node is one process of a cluster.
type Node struct {
	Name    string `json:"name"`
	Role    Role   `json:"role"`
	PID     int    `json:"pid"`
	DataDir string `json:"data_dir"`
	// Address is where a gateway serves SQL, and where other roles serve other nodes.
	Address string `json:"address"`
	// SQLURL and HTTPURL hold passwords. SQLPassfileURL names the password's file instead, so it may be printed.
	SQLURL         string `json:"sql_url,omitempty"`
	SQLPassfileURL string `json:"sql_passfile_url,omitempty"`
	HTTPURL        string `json:"http_url"`
}

// GetLogPath returns the file that receives the node's output.
func (n *Node) GetLogPath() string { return n.DataDir + ".log" }

// GetFaultPath returns the node's file of package faultinject. It outlasts the data directory.
func (n *Node) GetFaultPath() string { return n.DataDir + ".faults" }

// getHTTPAddress returns the port after Address, or an address that checkPorts refuses if Address is malformed.
func (n *Node) getHTTPAddress() string {
	address, _ := netip.ParseAddrPort(n.Address)
	return netip.AddrPortFrom(address.Addr(), address.Port()+1).String()
}

func (n *Node) checkPorts() error {
	for _, address := range []string{n.Address, n.getHTTPAddress()} {
		listener, err := net.Listen("tcp", address)
		if err == nil {
			err = listener.Close()
		}
		if err != nil {
			return fmt.Errorf("%s cannot use its port: %w", n.Name, err)
		}
	}
	return nil
}

// lock returns the node's locked lock file, or errAlreadyRunning.
func (n *Node) lock() (*os.File, error) {
	file, err := os.OpenFile(n.DataDir+".lock", os.O_CREATE|os.O_RDONLY, 0o600)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		return file, nil
	}
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = errAlreadyRunning
	}
	return nil, errors.Join(err, file.Close())
}

// IsRunning reports whether the node's process exists. It may be paused.
func (n *Node) IsRunning() (bool, error) {
	file, err := n.lock()
	if err == nil {
		return false, file.Close()
	}
	if errors.Is(err, errAlreadyRunning) {
		return true, nil
	}
	return false, err
}

// start runs the node's process in its own session. It calls onExit if the process exits before this one.
func (n *Node) start(executable string, arguments, environment []string, onExit func(error)) (err error) {
	lockFile, err := n.lock()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lockFile.Close()) }()
	if err := n.checkPorts(); err != nil {
		return err
	}
	logFile, err := os.OpenFile(n.GetLogPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, logFile.Close()) }()
	command := exec.Command(executable, arguments...)
	command.Stdout, command.Stderr, command.ExtraFiles = logFile, logFile, []*os.File{lockFile}
	command.Env = environment
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.PID = command.Process.Pid
	go func() {
		_ = command.Wait() // ProcessState describes the result.
		onExit(fmt.Errorf("%s ended with %s; the last line of %s is: %s", n.Name, command.ProcessState, n.GetLogPath(), n.readLastLogLine()))
	}()
	return nil
}

func (n *Node) readLastLogLine() string {
	content, err := os.ReadFile(n.GetLogPath())
	if err != nil {
		return err.Error()
	}
	content = bytes.TrimSpace(content)
	return string(content[bytes.LastIndexByte(content, '\n')+1:])
}

// Signal sends signal to the node's process, if it is running.
func (n *Node) Signal(signal syscall.Signal) error {
	if isRunning, err := n.IsRunning(); err != nil || !isRunning {
		return err
	}
	if n.PID <= 0 {
		return fmt.Errorf("%s is running, but %s does not list its process ID", n.Name, manifestName)
	}
	if err := syscall.Kill(n.PID, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("signal %s (process %d): %w", n.Name, n.PID, err)
	}
	return nil
}

// Kill ends the node's process with SIGKILL, and waits until its lock and ports are released.
func (n *Node) Kill() error {
	if isRunning, err := n.IsRunning(); err != nil || !isRunning {
		return err
	}
	if err := n.Signal(syscall.SIGKILL); err != nil {
		return err
	}
	for deadline := time.Now().Add(killTimeout); time.Now().Before(deadline); time.Sleep(pollInterval / 10) {
		if isRunning, err := n.IsRunning(); err != nil || !isRunning && n.checkPorts() == nil {
			return err
		}
	}
	return fmt.Errorf("%s (process %d) did not end within %s of SIGKILL", n.Name, n.PID, killTimeout)
}
