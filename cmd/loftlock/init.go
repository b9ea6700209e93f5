package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lofthouse-pictures/loftlock/internal/command/provision"
	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

func init() { commandConstructors = append(commandConstructors, newInitCommand) }

type initFlags struct {
	directory, templatePath string
	fenceMethod, fenceAgent string
	fenceParameters         []string
	quorumFile              string
	memoryCap               bytesize.Size
	isAdd, isInPlace        bool
	omitsQuorumFile         bool
	options                 provision.Options
}

func newInitCommand() *cobra.Command {
	values := initFlags{memoryCap: config.Default().MemoryCap}
	command := &cobra.Command{
		Use:   "init [flags] [NAME=]HOST[:PORT]...",
		Short: "Write the key and every node's configuration for a new cluster",
		Long: `Write the key and every node's configuration for a new cluster, into one
directory per node. Nodes are numbered in order, and the first ones are the voters.

In fence parameters, {name}, {host} and {node} stand for each node's name, host
and number. Put passwords and any other settings in a --template file.`,
		Example: `  loftlock init --fence-agent fence_ipmilan --fence-parameter 'ip={name}-bmc' \
    --quorum-file /mnt/show/.loftlock/quorum render{01..96}
  loftlock init --add render97
  loftlock init --in-place --fence lease a=127.0.0.1:7001 b=127.0.0.1:7002 c=127.0.0.1:7003`,
		RunE: func(command *cobra.Command, arguments []string) error {
			nodes, err := values.writeNodes(command.Flags(), arguments)
			if err != nil {
				return err
			}
			for _, warning := range nodes[0].Warnings {
				fmt.Fprintln(command.ErrOrStderr(), "warning:", warning)
			}
			return printInitResult(command.OutOrStdout(), nodes)
		},
	}
	flags := command.Flags()
	flags.StringVar(&values.directory, "dir", "loftlock-cluster", "output `DIRECTORY`")
	flags.BoolVar(&values.isAdd, "add", false,
		"add nodes to the cluster in --dir, with the settings of its "+provision.TemplateFileName)
	flags.StringVar(&values.templatePath, "template", "", "configuration `FILE` with the settings of every node")
	flags.StringVar(&values.fenceMethod, "fence", "",
		"fence `METHOD`: agent, or lease for storage that rejects old sequence numbers")
	flags.StringVar(&values.fenceAgent, "fence-agent", "", "ClusterLabs fence agent `PROGRAM`; implies --fence agent")
	flags.StringArrayVar(&values.fenceParameters, "fence-parameter", nil,
		"`KEY=VALUE` for --fence-agent; may be repeated")
	flags.StringVar(&values.quorumFile, "quorum-file", "",
		"`PATH` of the voters' record, in an existing directory on the shared storage")
	flags.BoolVar(&values.omitsQuorumFile, "no-quorum-file", false,
		"create several voters without --quorum-file, although their restored snapshots can then give a lock two holders")
	flags.Var(&values.memoryCap, "memory-cap", "lock memory of each node")
	flags.BoolVar(&values.isInPlace, "in-place", false,
		"for a trial: keep each node's data and socket in its directory, turn metrics off, and require no quorum file")
	flags.IntVar(&values.options.VoterCount, "voters", 0, "number of voters: 1, 3 or 5 (default 3, or 5 from 7 nodes)")
	flags.IntVar(&values.options.GroupDigits, "group-digits", resource.DefaultGroupDigits,
		"trailing digits in which the names of one group differ")
	return command
}

func (f *initFlags) writeNodes(flags *pflag.FlagSet, specifiers []string) (nodes []provision.Node, err error) {
	if !f.isAdd {
		if f.options.Template, err = f.buildTemplate(flags); err != nil {
			return nil, err
		}
		f.options.NeedsQuorumFile = !f.omitsQuorumFile && !f.isInPlace
		return provision.Create(f.directory, specifiers, f.options)
	}
	flags.Visit(func(flag *pflag.Flag) {
		if flag.Name != "add" && flag.Name != "dir" {
			err = fmt.Errorf("--%s does not apply to --add, which takes its settings from %s",
				flag.Name, filepath.Join(f.directory, provision.TemplateFileName))
		}
	})
	if err != nil {
		return nil, err
	}
	return provision.Add(f.directory, specifiers)
}

func (f *initFlags) buildTemplate(flags *pflag.FlagSet) (template *config.Config, err error) {
	template = config.Default()
	if f.templatePath != "" {
		if template, err = config.ReadTemplate(f.templatePath); err != nil {
			return nil, err
		}
	}
	if flags.Changed("memory-cap") {
		template.MemoryCap = f.memoryCap
	}
	if f.quorumFile != "" {
		if template.QuorumFile, err = filepath.Abs(f.quorumFile); err != nil {
			return nil, err
		}
	}
	if f.omitsQuorumFile && template.QuorumFile != "" {
		return nil, fmt.Errorf("--no-quorum-file contradicts the quorum file %s", template.QuorumFile)
	}
	if f.isInPlace {
		template.DataDirectory, template.Socket.Path, template.Metrics.Listen = provision.DataDirectoryName,
			"loftlock.sock", ""
	}
	if f.fenceAgent != "" {
		device := config.FenceDevice{Agent: f.fenceAgent, Parameters: make(map[string]string)}
		for index, parameter := range f.fenceParameters {
			key, value, hasValue := strings.Cut(parameter, "=")
			if !hasValue {
				return nil, fmt.Errorf("--fence-parameter number %d has no '=': expected KEY=VALUE", index+1)
			}
			device.Parameters[key] = value
		}
		template.Fence.Method, template.Fence.Devices = fence.MethodAgent, append(template.Fence.Devices, device)
	} else if len(f.fenceParameters) > 0 {
		return nil, errors.New("--fence-parameter needs --fence-agent")
	}
	if f.fenceMethod != "" {
		template.Fence.Method = fence.Method(f.fenceMethod)
	}
	if template.Fence.Method == "" {
		return nil, errors.New("no fence method is given: use --fence-agent PROGRAM, --fence lease, or a --template " +
			"with a [fence] table")
	}
	return template, nil
}

func printInitResult(output io.Writer, nodes []provision.Node) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tADDRESS\tROLE\tFILES")
	for _, node := range nodes {
		role := "member"
		if node.IsVoter {
			role = "voter"
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\n", node.Config.Node, node.Config.Address, role, node.Directory)
	}
	first := nodes[0]
	if seeds := first.Config.Seeds; len(seeds) == 1 && seeds[0] != first.Config.Address {
		fmt.Fprintf(table, "\nThe cluster was created with one node, which admits no other until its seeds name one.\n"+
			"Add %q to seeds on %s and in %s, and restart that node.\n",
			first.Config.Address, seeds[0], provision.TemplateFileName)
	}
	if first.IsVoter && (len(nodes) == 1 || !nodes[1].IsVoter) {
		fmt.Fprintf(table, "\nNode %d is the only voter. While it is stopped or down, no node grants a lock, and\n"+
			"`loftlock fence ack` cannot replace it. Three nodes with three voters tolerate a failure.\n",
			first.Config.Node)
	}
	if first.IsVoter && first.Config.QuorumFile == "" {
		fmt.Fprintln(table, "\nNo quorum file is set. Give --quorum-file a path on the shared storage, so that a voter's\n"+
			"restored snapshot is detected, and a majority of the voters can start after a power loss.")
	}
	if !filepath.IsAbs(first.Config.DataDirectory) {
		fmt.Fprintf(table, "\nStart each node like this:\n  loftlock serve --config %s\n",
			filepath.Join(first.Directory, config.FileName))
		return table.Flush()
	}
	fmt.Fprintf(table, "\nCopy each node's %s and %s to %s on its machine.\n",
		config.FileName, config.KeyFileName, filepath.Dir(config.DefaultPath))
	if first.IsVoter {
		fmt.Fprintf(table, "Move the content of each voter's %s directory to %s there, once, and keep no copy.\n",
			provision.DataDirectoryName, first.Config.DataDirectory)
	}
	fmt.Fprintln(table, "Then run `loftlock serve`, or `systemctl enable --now loftlock`.")
	return table.Flush()
}
