#include <stdio.h>
#include <zlib.h>

#include "checksum.h"

long checksum(const char *path)
{
	unsigned char block[65536];
	unsigned long crc = 0;
	FILE *f = fopen(path, "rb");
	if (!f)
		return -1;
	for (size_t n; (n = fread(block, 1, sizeof block, f));)
		crc = crc32(crc, block, n);
	int failed = ferror(f);
	fclose(f);
	return failed ? -1 : (long)crc;
}
