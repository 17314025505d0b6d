package main

import (
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"

	"tessel/internal/timeutil"
)

const storePollInterval = 500 * time.Millisecond

// nodeStatus is a row of nodeStatusQuery.
type nodeStatus struct {
	Name, Role, State, Zone, Address string
	RegionCount, LeaderCount         int64
	DiskFreeBytes                    *uint64
}

const nodeStatusQuery = `SELECT name, role, state, zone, address, region_count, leader_count, disk_free_bytes FROM tessel.nodes ORDER BY role, name`

func newNodeOperationsCommand() *cobra.Command {
	return newGroupCommand("node", "Inspect nodes, and drain or remove stores",
		newAdminCommand("status", "List the nodes with their states", 0, printNodeStatus),
		newAdminCommand("drain STORE", "Move all leaders off a store, so that it can stop", 1, changeStoreMode("start_drain", "draining", "drained")),
		newAdminCommand("decommission STORE", "Move all replicas off a store, so that it can be removed", 1,
			changeStoreMode("start_decommission", "decommissioning", "decommissioned")),
		newAbandonCommand(),
		newAdminCommand("resume STORE", "End a drain or a decommissioning", 1, func(command *cobra.Command, conn *pgx.Conn, arguments []string) error {
			_, err := conn.Exec(command.Context(), "CALL tessel.resume_store($1)", arguments[0])
			return err
		}))
}

func listNodes(command *cobra.Command, conn *pgx.Conn) ([]nodeStatus, error) {
	rows, _ := conn.Query(command.Context(), nodeStatusQuery) // CollectRows returns the error.
	return pgx.CollectRows(rows, pgx.RowToStructByName[nodeStatus])
}

func printNodeStatus(command *cobra.Command, conn *pgx.Conn, _ []string) error {
	nodes, err := listNodes(command, conn)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "NAME\tROLE\tSTATE\tZONE\tADDRESS\tREPLICAS\tLEADERS\tDISK FREE") // Flush returns the error.
	for _, node := range nodes {
		diskFree := ""
		if node.DiskFreeBytes != nil {
			diskFree = humanize.IBytes(*node.DiskFreeBytes)
		}
		_, _ = fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%d\t%d\t%s\n",
			node.Name, node.Role, node.State, node.Zone, node.Address, node.RegionCount, node.LeaderCount, diskFree)
	}
	return table.Flush()
}

// changeStoreMode returns the action that calls procedure, and prints the progress while the store is in pendingState.
func changeStoreMode(procedure, pendingState, finalState string) adminAction {
	return func(command *cobra.Command, conn *pgx.Conn, arguments []string) error {
		name := arguments[0]
		if _, err := conn.Exec(command.Context(), "CALL tessel."+procedure+"($1)", name); err != nil {
			return err
		}
		for previousProgress := ""; ; {
			nodes, err := listNodes(command, conn)
			if err != nil {
				return err
			}
			// A store that is down leaves the list with its last replica.
			store := nodeStatus{State: "decommissioned"}
			for _, node := range nodes {
				if (node.Name == name || node.Address == name) && node.Role == "store" && store.State != pendingState && (node.State != "down" || store.Name == "") {
					store = node
				}
			}
			if store.State == finalState {
				printLine(command, "%s is %s, and can be stopped", name, finalState)
				return nil
			} else if store.State != pendingState {
				return fmt.Errorf("%s is %s instead of %s", name, store.State, pendingState)
			}
			if progress := fmt.Sprintf("%d replicas, %d leaders", store.RegionCount, store.LeaderCount); progress != previousProgress {
				printLine(command, "%s is %s: %s", name, pendingState, progress)
				previousProgress = progress
			}
			if !timeutil.Sleep(command.Context(), storePollInterval) {
				return fmt.Errorf("%s is still %s; 'tessel node resume' ends that", name, pendingState)
			}
		}
	}
}
