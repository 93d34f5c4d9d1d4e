# How does an editable install get frozen code?

`pip install -e .` writes the project's ordinary path into the environment. Ranks work in that directory and must write there, so it cannot be in place. With two groups nothing can.

| option | result |
|---|---|
| put only its packages in place (a7cbcbe9) | Modules at the top, and packages with no `__init__.py`, [stayed live](bugs/editable-project-stays-live.md). |
| accept a script at the top, and refuse the rest (2b59af1c) | The script's [children ran live code](bugs/frozen-editable-child-runs-live.md), and [right jobs were refused](bugs/frozen-editable-command-refused.md). |
| rewrite the `.pth` file, or add one | Not built. The cache would serve bytes that storage never had. |
| **add the directory to the end of the ranks' `PYTHONPATH`, under the prefix** | **Kept**, together with the first row where that is allowed. |

`PYTHONPATH` comes before the installed packages, and a `.pth` line after them. So it is not set if a module of the project has the name of an installed or a standard one. The first version [left out the standard library](bugs/editable-project-hides-standard-module.md). Its names are a fixed list, since an outline does not have them. Where nothing can be in place, the script's place then makes no difference, or its children would run live code.
Nor is it set for `python -I` or `-E`, or for a package that is installed under another name than its directory has. The second row's rule then applies, with the packages in place where that is allowed.

Three things are left. A child that is started with `-I`, or without the variable, gets live code unless that is in place. Another Python that a rank starts gets the variable too, and its installed packages are not compared. And what a package finds from its `__file__` [is read-only](bugs/editable-project-cannot-write-results.md).
