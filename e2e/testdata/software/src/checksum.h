/* checksum returns the CRC-32 of a file, or -1. */
long checksum(const char *path);
