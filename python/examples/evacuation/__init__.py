"""A fire evacuation, played by four agencies through their own gateways. See README.md."""
