package job

// EnvironmentMarks are the names of which a conda environment or a venv has one at its top.
var EnvironmentMarks = []string{"pyvenv.cfg", "conda-meta"}
