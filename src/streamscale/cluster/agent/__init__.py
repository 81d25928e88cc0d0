"""The node agent: starts and watches workers, owns the node's reservations, and relays for coordinators."""
