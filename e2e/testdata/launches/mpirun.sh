#!/bin/bash
# It is only named like a launcher.
exec "$@"
