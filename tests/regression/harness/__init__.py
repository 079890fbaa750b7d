"""What the cases share. The runner gives them their binaries and namespaces."""
