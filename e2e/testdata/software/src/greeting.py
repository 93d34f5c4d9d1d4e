"""A module that only a .pth file leads to."""

import decimal
import sys


def main():
    print("hello", __file__, sys.prefix, sys.base_prefix, decimal.Decimal(1) / 7)
