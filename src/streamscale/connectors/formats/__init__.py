"""Binary formats of message values. Each imports its optional libraries on first use."""
