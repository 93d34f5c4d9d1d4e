"""Prints each test in the JUnit file argv[1] with its outcome, and without its times."""

import sys
from xml.etree import ElementTree

for case in ElementTree.parse(sys.argv[1]).iter("testcase"):
    outcomes = [e.tag for e in case if e.tag in ("skipped", "failure", "error")]
    print(case.get("name"), *outcomes or ["passed"])
