package types

// IsWidening reports whether target has every value of source, in the same stored form.
func IsWidening(source, target Type) bool {
	isText := func(t Type) bool {
		return !t.IsArray && (t.Kind == KindText || t.Kind == KindVarchar)
	}
	sourcePrecision, sourceScale, hasSourcePrecision := source.PrecisionAndScale()
	targetPrecision, targetScale, hasTargetPrecision := target.PrecisionAndScale()
	switch {
	case isText(source) && isText(target):
		return target.MaxLength() == 0 || source.MaxLength() > 0 && source.MaxLength() <= target.MaxLength()
	case source.IsInteger() && target.IsInteger():
		return source.Size() <= target.Size()
	case hasSourcePrecision && hasTargetPrecision && !source.IsArray && !target.IsArray:
		return sourceScale == targetScale && sourcePrecision <= targetPrecision
	default:
		return source == target
	}
}
