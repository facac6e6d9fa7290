package companylog

// GetLogGeneration returns the generation of the log that contains index.
func GetLogGeneration(index uint64) uint64 { return getIndexGeneration(index) }
