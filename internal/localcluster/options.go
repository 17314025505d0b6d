package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"tessel/internal/server"
)

// portsPerNode is the number of consecutive ports of a node: its service, then HTTP.
const portsPerNode = 2

// memoryPercentages divides Options.MemoryLimit among the roles.
var memoryPercentages = map[Role]int64{RoleGateway: 20, RoleMeta: 5, RoleStore: 75}

// Options is the shape of a cluster.
type Options struct {
	StoreCount   int           `json:"stores"`
	GatewayCount int           `json:"gateways"`
	MetaCount    int           `json:"metas"`
	BasePort     int           `json:"base_port"`
	RegionSize   int64         `json:"region_size_bytes"`
	Retention    time.Duration `json:"retention_nanoseconds"`
	// MemoryLimit is the memory of all nodes together, in bytes. With 0, it is 70% of the machine's.
	MemoryLimit int64 `json:"memory_limit_bytes"`
	// IsInsecure turns off authentication and TLS.
	IsInsecure bool `json:"insecure,omitempty"`
	// AllowsCommitFaults is passed to the gateways.
	AllowsCommitFaults bool `json:"allow_commit_faults,omitempty"`
	// MaxFanOut, if not 0, is passed to the gateways.
	MaxFanOut int `json:"max_fan_out,omitempty"`
	// HasFaultFiles makes each node follow the file at Node.GetFaultPath.
	HasFaultFiles bool `json:"fault_files,omitempty"`
}

// NewOptions returns the default options.
func NewOptions() Options {
	return Options{
		StoreCount: 3, GatewayCount: 1, MetaCount: 3, BasePort: 7432,
		RegionSize: server.DefaultRegionSize, Retention: server.DefaultRetention,
	}
}

func (o Options) getNodeCounts() map[Role]int {
	return map[Role]int{RoleGateway: o.GatewayCount, RoleMeta: o.MetaCount, RoleStore: o.StoreCount}
}

func (o Options) getPortCount() int {
	return portsPerNode * (o.StoreCount + o.GatewayCount + o.MetaCount)
}

func (o Options) validate() error {
	for role, count := range o.getNodeCounts() {
		if count < 1 || count > math.MaxUint16 {
			return fmt.Errorf("the number of %s nodes is %d, but must be from 1 to %d", role, count, math.MaxUint16)
		}
	}
	switch lastPort := o.BasePort + o.getPortCount() - 1; {
	case o.BasePort < 1 || lastPort > math.MaxUint16:
		return fmt.Errorf("the cluster needs the ports %d to %d, but valid ports are 1 to %d", o.BasePort, lastPort, math.MaxUint16)
	case o.RegionSize < server.MinRegionSize:
		return fmt.Errorf("the region size is %d bytes, but must be at least %d", o.RegionSize, server.MinRegionSize)
	case o.Retention < server.MinRetention:
		return fmt.Errorf("the retention is %s, but must be at least %s", o.Retention, server.MinRetention)
	}
	return nil
}

// ChooseFreePorts sets BasePort to the start of a range of ports that are not in use.
func (o *Options) ChooseFreePorts() error {
	// The range lies below the ports that Linux and macOS give to outgoing connections.
	const firstPort, lastPort, attemptCount = 10_000, 20_000, 100
	var err error
	for range attemptCount {
		o.BasePort, err = firstPort+rand.IntN(lastPort-firstPort), nil
		for _, node := range o.buildNodes("") {
			err = errors.Join(err, node.checkPorts())
		}
		if err == nil {
			break
		}
	}
	return err
}

// buildNodes lists the gateways first, so that BasePort is the first gateway's SQL port.
func (o Options) buildNodes(directory string) (nodes []*Node) {
	for _, role := range []Role{RoleGateway, RoleMeta, RoleStore} {
		for index := range o.getNodeCounts()[role] {
			node := &Node{Name: fmt.Sprintf("%s-%d", role, index+1), Role: role}
			port := o.BasePort + portsPerNode*len(nodes)
			node.DataDir = filepath.Join(directory, node.Name)
			node.Address = fmt.Sprintf("127.0.0.1:%d", port)
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// minProcessorCount is the least GOMAXPROCS of a node, on a machine with as many cores.
const minProcessorCount = 4

// minGatewayCoreShare is what a gateway uses when single statements saturate the machine. See journal/payment-speed.md.
const minGatewayCoreShare = 0.375

func (c *Cluster) countCoresPerStore() int {
	return (runtime.GOMAXPROCS(0) + c.Options.StoreCount - 1) / c.Options.StoreCount
}

// findDefaultMemoryLimit precedes the start of a node.
func (c *Cluster) findDefaultMemoryLimit() error {
	if c.Options.MemoryLimit != 0 {
		return nil
	}
	availableBytes, err := server.FindAvailableMemory()
	c.defaultMemoryLimit = availableBytes / 100 * 70
	return err
}

// getMemoryLimit returns the --memory-limit of node, in bytes.
func (c *Cluster) getMemoryLimit(node *Node) int64 {
	totalMemory := cmp.Or(c.Options.MemoryLimit, c.defaultMemoryLimit)
	return max(totalMemory/100*memoryPercentages[node.Role]/int64(c.Options.getNodeCounts()[node.Role]), server.MinMemoryLimit)
}

// limitProcessors lowers count, a number of processors or query threads of node, to what the memory of a store or a gateway can supply.
func (c *Cluster) limitProcessors(node *Node, count int) int {
	if node.Role == RoleMeta {
		return count
	}
	return min(count, server.GetMaxProcessorCount(c.getMemoryLimit(node)))
}

// getEnvironment limits each node to twice a store's share of the cores, unless GOMAXPROCS is set. Go's garbage collector
// occupies every idle processor, so one node could delay all others, and its scheduler searches them all for work.
func (c *Cluster) getEnvironment(node *Node) []string {
	processorCount := max(2*c.countCoresPerStore(), minProcessorCount)
	if node.Role == RoleGateway {
		processorCount = max(processorCount, int(minGatewayCoreShare*float64(runtime.GOMAXPROCS(0))))
	}
	processorCount = c.limitProcessors(node, min(processorCount, runtime.GOMAXPROCS(0)))
	return append([]string{"GOMAXPROCS=" + strconv.Itoa(processorCount)}, os.Environ()...) // The last of duplicates counts.
}

// getArguments returns the command line of the node's process.
func (c *Cluster) getArguments(node *Node) []string {
	var metaAddresses []string
	for _, other := range c.Nodes {
		if other.Role == RoleMeta {
			metaAddresses = append(metaAddresses, other.Address)
		}
	}
	arguments := []string{
		string(node.Role), "--name", node.Name, "--data-dir", node.DataDir, "--listen", node.Address,
		"--http-listen", node.getHTTPAddress(), "--join", strings.Join(metaAddresses, ","),
		"--memory-limit", strconv.FormatInt(c.getMemoryLimit(node), 10), "--mirror-subdirectory", c.SyncCounterDirectoryName,
	}
	if node.Role == RoleMeta {
		arguments = append(arguments, "--region-size", strconv.FormatInt(c.Options.RegionSize, 10),
			"--retention", c.Options.Retention.String(), "--initial-stores", strconv.Itoa(c.Options.StoreCount))
	}
	if !c.Options.IsInsecure {
		arguments = append(arguments, "--credentials-dir", c.getCredentialsDirectory().GetNodePath())
	}
	if node.Role == RoleStore {
		arguments = append(arguments, "--query-threads", strconv.Itoa(c.limitProcessors(node, c.countCoresPerStore())))
	}
	if node.Role == RoleGateway && c.Options.AllowsCommitFaults {
		arguments = append(arguments, "--allow-commit-faults")
	}
	if node.Role == RoleGateway && c.Options.MaxFanOut != 0 {
		arguments = append(arguments, "--max-fan-out", strconv.Itoa(c.Options.MaxFanOut))
	}
	if c.Options.HasFaultFiles {
		arguments = append(arguments, "--fault-file", node.GetFaultPath())
	}
	return arguments
}
