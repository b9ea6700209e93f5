import os

# The mounts of a test attach no BPF program to the machine's kernel.
os.environ["LOFTLOCK_KEEP_LOCAL_LOCKS"] = "1"
