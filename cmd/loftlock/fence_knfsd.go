package main

import (
	"fmt"
	"net"
	"net/netip"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock/internal/sys/nfsserver"
)

func newFenceKnfsdCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "knfsd HOST...",
		Short: "On a Linux NFS server, end the requests of a machine that is powered off",
		Long: `Run this as root on the NFS server, as a post_fence_command. It expires the NFS clients with
the addresses of HOST, and returns once their running requests have ended. The server then
rejects those that it has queued. It needs no daemon, and a server that accepts only NFS 4.1
and later. It does not keep a running machine from connecting again.

If no client has such an address, it waits until each other client has renewed its lease,
and fails if one does not, since that may be the machine.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, hosts []string) error {
			var addresses []netip.Addr
			for _, host := range hosts {
				resolved, err := net.DefaultResolver.LookupNetIP(command.Context(), "ip", host)
				if err != nil {
					return fmt.Errorf("HOST %q: %w", host, err)
				}
				addresses = append(addresses, resolved...)
			}
			expiredCount, err := nfsserver.ExpireClients(directory, addresses)
			if err == nil && expiredCount == 0 {
				if err = nfsserver.WaitForRenewals(command.Context(), directory); err != nil {
					return fmt.Errorf("no NFS client has an address of HOST %q, so check from which one the machine mounts: %w", hosts, err)
				}
			}
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "NFS clients expired: %d\n", expiredCount)
			}
			return err
		},
	}
	command.Flags().StringVar(&directory, "nfsd-directory", nfsserver.DefaultDirectory, "the mount point of the file system nfsd, a `DIRECTORY`")
	return command
}
